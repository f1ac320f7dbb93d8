# F259: After a rejoin, one kept payload could stay unserved, and others unchecked

An independent test of the fix of [F253](F253-rejoin-deletes-payloads.md) found both.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With `--history-slots 0`, the last kept payload got 503 if its block's child was in a later chunk. 0.5.1 deletes it. | Only the child shows that the payload is included, and backfill fetched only the payload's own chunk. | Backfill also needs a chunk if the last block before it has a stored payload. That is derived from the manifests, so it passes chunks without a block, and repairs a directory of 0.5.2. It ends at the child's chunk, whose own last block is not verified and so gets no payload. |
| `history verify` counted some items as unchecked in a complete history, and exited with 0. | A kept payload that the chain has excluded stays on disk, and the audit looked up only the bids of included ones. | It checks each stored payload against its block's bid. Deleting the excluded ones would free no space in their file. |

**Tests.** `last_kept_payload_of_a_chunk_is_served_without_history_slots`, `backfill_ends_at_the_child_of_the_last_kept_payload`, `audit_after_a_rejoin_checks_every_item`.

**Rerun** on processes, twice: a node stopped at slot 250, the last block of its chunk, beside a builder that often missed its reveal. After its rejoin, 0.5.2 answered 503 for that payload and left 57 and 48 items unchecked. With the fix, also on the directory that 0.5.2 had left, every payload answer for the chunk was the peer's, and no item was unchecked.

**Cost.** Such a node backfills one more chunk, with its retained payloads. As for the rest of a kept payload's own chunk, its history is not `complete` while no peer has them.
