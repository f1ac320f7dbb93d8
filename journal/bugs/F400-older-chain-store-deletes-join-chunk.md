# F400: An older chain store deleted the blocks of the join chunk

After a flipped bit or a restore of `chain/`, a node deleted all 158 blocks and payloads of its join chunk, which no peer had.

**Cause.** Those blocks waited in `chain/` for the chunk. `HistoryStore::archive` skipped a source that was older than the stored anchor, and still returned its end as the slot to prune to.

**Fix.** No block waits in `chain/`: each becomes a [part](../history-parts.md) when it is finalized. An older source is archived like any other, and `archive` releases only what the history has. It releases nothing of a source that it cannot compare with its anchor. The chain store deletes no payload.

**Test.** `older_source_is_released_only_as_far_as_the_history_has_its_blocks`.
