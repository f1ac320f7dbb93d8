# F180: a node with `--history-slots` never fetched the payloads of its own outage

An independent test of the core stopped a node with `--history-slots 0 --payload-retention all` for 144 slots. It refused 72 payloads for good, and reported a complete history.

Sync imports finalized blocks without their payloads, and backfill listed only those within `--history-slots` of the current anchor.
Backfill now lists the retained payloads of every stored chunk. A payload that a suffix lacks is recorded in `lost-items`, and makes its chunk missing.
An independent test of the fix showed that this missed a raised retention, so each start and anchor now checks the suffixes.

Recording each skipped payload there was rejected, since a long outage would make that set as long as the chain.

Tests: `payloads_that_sync_has_skipped_are_fetched_outside_history_slots`, `higher_retention_fetches_the_payloads_of_a_suffix`. In the rerun, none of 351 payloads was missing.

Cost: up to 255 more payloads for the oldest chunk, and those of a chunk that links old history. A node whose retention is raised fetches the payloads of all its blocks.
Its history is incomplete while no peer has them, so two older tests now await only its blocks.
