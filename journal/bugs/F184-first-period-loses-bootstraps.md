# F184: a node with `--history-slots 0` lost the bootstraps of its first period

An independent test of the clients found it. Once the next period had a finalized block, 20 bootstraps went from 200 to 503, and a light client could not resume.

The committee came from the anchor, and later from the period's record. A node cannot build that record if the best update precedes its join, and this one never fetched it.

It now fetches the record when the period has ended, and so replaces one that a rejoin has outdated, which an independent test of the fix found. Until then, or if no peer has it, the committee comes from a retained anchor, and is compared with the checkpoint's state.

Tests: `joiner_without_backfill_keeps_the_bootstraps_of_its_first_period`, `period_record_that_a_rejoin_outdates_is_fetched_without_backfill`. In the rerun, no bootstrap was lost. Cost: one request.
