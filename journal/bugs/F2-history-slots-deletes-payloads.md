# F2: `--history-slots` deleted retained payloads

Found by an independent test of history. With `--history-slots 0 --payload-retention all`, a node archived no payload, and one
start with these flags deleted all that were stored.

`get_payload_start_slot` returned the later of the retention's start and the backfill's start, and pruning and archiving used
it. It now depends on the retention alone, and only the list of missing payloads applies `--history-slots`.

Cost: such a node now uses the disk space of its retention.

Test: `history_slots_deletes_no_payload` in `cassowary-storage`.

On the rerun of the first case, both nodes kept all 616 payloads.
