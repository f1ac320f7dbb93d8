# F187: a distant rejoin lost the records of an earlier chunk suffix

An independent test of the history fixes rejoined a node with `--history-slots 0` over 8,192 slots ahead. The records of its first join's chunk went from 200 to 503 for good.

Only the outgoing anchor had that chunk's later block roots. They now come from the suffix itself, and an anchor is retained if only it has the earlier ones.

Test: `suffix_keeps_its_records_after_a_distant_rejoin`. In the rerun, all 80 records were served. Cost: at most one more file of 300 KB.

## After an outage of the network

A second independent test stopped the network for 8,600 slots within the chunk of the join. No anchor ever had that chunk's root, so its branch was missing, and its records stayed refused.

Backfill now fetches the chunk of a suffix in a finished period if the store has no branch for it.

Test: `suffix_keeps_its_records_after_one_finalization_of_over_a_period`. In the rerun, 30 of 30 records were served. Cost: one chunk, in that case only.
