# F44: An event stream omitted events and stayed open

An independent test of the API found it. After a pause of the node, the stream stayed open without the `chain_reorg` and
`finalized_checkpoint` events of that time.

**Cause.** A node drops events while it is not current. It also dropped them when the queue to the API was full, when
the snapshot had expired, and when a block was pruned before its event was built.

**Fix.** Each of the four ends the streams concerned, after the events that they already have. The queue carries a gap
marker, so that the end keeps its order.

**Test.** `stream_ends_when_the_node_stops_being_current` and
`stream_ends_when_an_event_outlives_its_snapshot_or_its_block` in `crates/cassowary/tests/api`, and
`overflow_leaves_a_gap_before_the_next_event` in `crates/api`. On processes, the stream ends at the pause.

**Cost.** Clients reconnect after each time that the node was not current.
