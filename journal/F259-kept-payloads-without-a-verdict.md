# F259: After a rejoin, one kept payload can stay unserved, and others unchecked

An independent test of the fix of [F253](F253-rejoin-deletes-payloads.md) found both. They are open, and no fix has been tried.

| Symptom | Cause | Expected to fail |
| --- | --- | --- |
| With `--history-slots 0`, the last kept payload gets 503 if its block's child is in a later chunk. 0.5.1 deletes it. | Only the child shows that the payload is included, and backfill fetches only the payload's own chunk. | `last_kept_payload_of_a_chunk_is_served_without_history_slots` |
| `history verify` counts some items as unchecked in a complete history, and exits with 0. 0.5.1 does not. | A kept payload that the chain has excluded stays on disk. It is not served, and has no commitment to check. | `audit_after_a_rejoin_checks_every_item` |
