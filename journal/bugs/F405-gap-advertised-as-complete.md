# F405: A node with a gap advertised complete history

A node with `--history-slots` that had run from genesis and rejoined from a newer checkpoint was listed as complete, and delayed joiners.

**Cause.** It checked only that nothing required was missing, and that it had chunk 0.

**Fix.** `HistoryCoverage::has_all_chunks` checks the blocks of every chunk.

**Test.** `node_with_a_gap_that_it_does_not_backfill_advertises_only_recent_history`.
