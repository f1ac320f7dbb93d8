# F610: A dead collector's route kept circulating

After a tenth of 850 processes was killed for three slots, the full head waited 487 ms for the PTC instead of 252, also long after they had returned. No answer was wrong.

**Cause.** When a collector died, each neighbour took another's route to it, which led back through itself. Such a cycle was to end at 64 ms, but each step costs a frame for each near peer, and the budget
has 12 a slot. The region's votes therefore waited for their timeout in every slot. A syncing node also offered routes, and ignored the contributions that it attracted.

**Fix.** A node takes a route only if it is shorter than its own route to that collector has been, withdraws a lost route even without budget, and offers none while it ignores every vote.
[vote-collection.md](../vote-collection.md#routes-that-outlive-their-collector) has the measurements.

**Tests.** `route_that_can_lead_through_the_node_does_not_replace_a_lost_one` and `node_offers_no_route_while_it_ignores_every_vote`. The withdrawal on credit has only its measurement.
