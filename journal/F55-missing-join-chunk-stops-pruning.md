# F55: a join chunk that no peer had stopped the pruning of `chain/`

Found by an independent test of history. While no peer had the blocks before a node's checkpoint, `chain/` kept every later
block and payload.

The blocks after a join cannot form their chunk without the earlier ones, and the chain store drops only its oldest blocks.
With `--history-slots 0` the opposite happened: those blocks and their payloads were deleted, whatever the retention (F2, F19).

They now move out of the chain store: the blocks to a file `chunk-suffix-SLOT`, and the included payloads to the payload files.
Peers can catch up from the suffix, and states are replayed from it, after each read has linked it to the next chunk. Dropping them
was rejected, since every node that has them may be in the same position.

Cost: `chain/` holds up to 8,192 slots while the chunk is missing. After that, clients get 503 for up to 255 slots that were never
verified, until the chunk arrives.

Tests: `join_chunk_that_no_peer_has_releases_the_source_and_loses_nothing` and `suffix_of_another_chain_is_not_served` in
`cassowary-storage`.
