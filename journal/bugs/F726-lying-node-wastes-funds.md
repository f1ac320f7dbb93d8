# F726: One lying node wasted a publisher's funds

**Found by** two independent model-run tests, `lying_node_shrinks_packed_payloads` and `lying_node_delays_large_reveals`.

**Cause.** Each node's payload limit sized the bid through that node. And the fastest acceptance of a large payload made the other nodes wait for their copies until a third of the slot.

**Fix.** The limit is that of proven rules and the schedule, and a publisher does not bid without them. A lower one counts only if every node claims it.
A copy starts early enough for the deadline, by the slowest measured rate. If an attested header proves that the chain has paid for a payload and lacks it, the next node gets payloads first. See [publisher-trust](../publisher-trust.md).

**Cost.** If the uplink carries only one copy in time, a liar that comes first costs about three bids. A publisher that lacks an upgrade's entry, and has a dead node, learns a lower limit only from finality.

**Tests.** `false_payload_limit_shrinks_no_payload`, `publisher_bids_only_under_proven_rules`, `quick_acceptance_does_not_make_the_copy_of_an_honest_node_late`, `node_whose_payload_the_chain_lacks_gets_the_next_ones_last`. The simulator checks the limit of each bid.
