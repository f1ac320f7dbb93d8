# F55: a join chunk that no peer had stopped the pruning of `chain/`

Found by an independent test of history. While no peer had the blocks before a node's checkpoint, `chain/` kept every later
block and payload.

The blocks after a join cannot form their chunk without the earlier ones, and the chain store drops only its oldest blocks.
With `--history-slots 0` the opposite happened: those blocks and their payloads were deleted, whatever the retention (F2, F19).

They now move out of the chain store: the blocks to a file `chunk-suffix-SLOT`, and the included payloads to the payload files.
A suffix answers for its slots, with records too (F70), after parent roots have linked it to the anchor. Dropping the blocks
was rejected, since every node that has them may be in the same position.

Cost: `chain/` holds up to 8,192 slots while a needed chunk is missing. With `--history-slots 0`, the suffix is rewritten for
each finalized checkpoint of the join chunk.

Tests: `joiner_without_backfill_serves_every_slot_since_its_join`,
`join_chunk_that_no_peer_has_releases_the_source_and_loses_nothing` and `suffix_of_another_chain_is_not_served` in
`cassowary-storage`.

On the rerun of the first case, `chain/` had 19 MB on the follower and 37 MB on the validator node.
