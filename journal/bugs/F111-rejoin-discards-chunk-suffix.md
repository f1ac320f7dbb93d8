# F111: a second join discarded the slots of the first join's chunk

Found by an independent test of the fix for F55. A node with `--history-slots 0` served slots 64 to 95 from a chunk suffix. After a
restart from a checkpoint at slot 224 or 288 it never served them again.

A suffix is linked through its last block, which after a rejoin reaches neither the anchor nor the next chunk. Backfill did not count
it as stored history, and a new suffix of the same chunk replaced its file.

The file now stays, and backfill fetches the chunk of a suffix that is not linked, as it completes a partial chunk. The stored payloads are then served again.

Cost: those slots get 503, and `history.complete` is false, until a peer delivers that chunk.

Test: `suffix_that_is_damaged_or_ends_at_a_rejoin_is_replaced_by_its_chunk` in `cassowary-storage`.

On the rerun of the first case, no record, block or payload was lost.
