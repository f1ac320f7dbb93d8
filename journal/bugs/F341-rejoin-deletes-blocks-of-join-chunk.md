# F341: A rejoin deleted the finalized blocks that waited for their join chunk

An independent test of the operator's tools found it, with default options. No peer had the chunk of a node's join. After a restart with a newer `--checkpoint`, 126 blocks and 115 payloads that it had served got 503. 0.5.1 does the same.

**Cause.** Those blocks [stay in `chain/`](F55-missing-join-chunk-stops-pruning.md) for 8,192 slots, and the jump copied only payloads.

**Fix.** Before the jump, each missing chunk that the node has finalized to its end gets a suffix.

**Test.** `rejoin_keeps_the_blocks_that_wait_for_their_join_chunk`.

**Rerun** on processes: no block or payload was lost.

**Cost.** One more copy of those blocks before the jump.

**Open.** If the node rejoins before it has finalized the end of that chunk, its blocks there need a peer with the chunk, as in [F111](F111-rejoin-discards-chunk-suffix.md). A suffix answers for all slots to the end of its chunk, so one that is cut off would report later blocks as skipped. No fix has been tried. `rejoin_keeps_the_blocks_of_a_join_chunk_whose_end_was_not_finalized` is expected to fail.
