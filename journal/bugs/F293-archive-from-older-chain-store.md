# F293: backfill archives from a chain store that is older than the history

A review suspected it, and a test confirmed it. With `chain/` from an older backup than `history/`, each backfilled chunk made the node archive blocks that ended before the history's anchor.
It wrote a chunk suffix that ended in the middle of its chunk. No wrong answer is known, since a suffix is served only if it links to the anchor. It has not been shown on processes.

**Cause.** `HistoryStore::archive` skips a source whose anchor is older than its own. After a backfilled chunk, the caller passed the history's anchor as that of the source.

**Fix.** It archives after a chunk only if the chain store has finalized that anchor.

**Test.** `backfill_archives_nothing_from_a_chain_store_that_is_older_than_the_history`.
