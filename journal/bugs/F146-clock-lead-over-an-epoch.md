# F146: a clock that leads by over 32 slots since the launch never stops its node

An independent test of the operator's tools launched one of four nodes 45 slots early. It signed future slots for good, and reported its own blocks as the head.

A start before genesis has no check of the clock, and the fix of [K31](K31-clock-drifts-ahead.md) counted only the votes of the last 32 slots on the node's own clock. Beyond those, the newest block that over half of
the sync committee has signed now stands for majority votes. Every imported block counts, also the node's own, so a slow minority stops nobody. Reading only the head's chain failed, since the node stays on its own fork. So did counting only gossip, since it fetches the others' blocks.

Tests: `clock_that_leads_by_over_an_epoch_since_the_launch_stops_the_node`, `minority_whose_clock_lags_by_over_an_epoch_since_the_launch_stops_no_node`. In the rerun on processes the node had stopped signing, and reported no head.
It still signs until the others have built a few blocks.
