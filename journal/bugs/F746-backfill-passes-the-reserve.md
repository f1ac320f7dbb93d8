# F746: Backfill filled the disk beyond its reserve (fixed)

An independent model-run test found it (`backfill_passes_disk_reserve`): a joiner downloaded until no byte was free, and then exited at every start. Another (`lower_block_retention_fails_on_full_disk`) could not free a full disk.

**Cause.** Only the share's segments stopped at the reserve. Records and the recent payloads did not. Expired blocks were freed only after a write to the manifest.

**Fix.** The write job measures the disk before each item, and drops it at the reserve. Backfill and the older snapshots then request nothing. At most one item passes the reserve.
A start with a lower block retention punches out the expired blocks before its first write, and opening the store drops them from the manifest.

**Cost.** At the reserve, no peer repairs a damaged item either.

**Tests.** `backfill_pauses_at_the_reserve`, `lower_block_retention_frees_space_before_its_first_write`.
