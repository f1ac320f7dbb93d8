# F830: A killed peer's announcement counted towards a deletion (fixed)

A model's review suspected it, and the test confirmed it.

**Cause.** A record counts while its connection exists, which outlasts a killed or wiped process until the idle timeout.

**Fix.** Before a deletion, the node requests one block from each announcer. Two must have answered a request of the last 4 s. A wipe needs a restart, whose connection has a new record.

**Cost.** One small request to each announcer for each round of deletions.

**Test.** `announcement_of_a_killed_peer_counts_towards_no_deletion`.
