# K17: damaged history stayed listed, and damage to an index cost intact data

Known from the project's own disk tests ([disk-damage.md](../disk-damage.md)).

| Symptom | Cause | Fix |
| --- | --- | --- |
| A damaged item stayed in the verified ranges, and was not fetched again, until somebody read it | Only reads checked pages | A scrub reads everything after a start, and 16 MiB for each finalized checkpoint. It also withdraws the payloads of another chain that 0.4.0 left under real chunks (F1). |
| One unreadable block of a payload table withdrew 256 intact payloads | The table had one copy, and an envelope does not state its length | `payload-table-SLOT` is a second copy. A read tries both, and a start restores each from the other. |
| A damaged manifest or anchor fell back to the previous commit | A commit wrote only one of the two copies | It writes both (F10). |

Damage is still listed between its occurrence and the next read of its page. No program can know of it earlier, and no
answer comes from such a page.

Cost: a start reads all stored history once, on one low-priority worker. A commit with payloads syncs one more file. Release
0.4.0 ignores the new files, so the format version stays 2.

Tests: `damage_that_nobody_reads_is_invalidated_after_a_start_and_after_new_finality` in `cassowary-testnet`, and
`damage_to_either_payload_table_loses_no_payload` and `damage_to_one_metadata_copy_loses_nothing_and_fails_one_audit` in
`cassowary-storage`.

## The length of a pass

The scrub read 32 MiB an epoch at any size, so damage in a store of 1 TB stayed listed for up to 133 days. Each epoch now also passes its part of the slots, so that a pass ends within a week.
That is 1.7 MB a second for such a store. Test: `pass_takes_at_most_a_week_and_a_small_store_gets_no_further_steps`.

The rest is a limit, as in [K16](K16-full-head-with-damaged-payload.md). A page that is damaged just after a read gives the node the same inputs as an intact one. The only safe answer would be to list nothing, and verified history must stay verified.
