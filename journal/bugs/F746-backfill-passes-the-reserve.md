# F746: Backfill filled the disk beyond its reserve (fixed)

An independent model-run test found it (`backfill_passes_disk_reserve`): a joiner downloaded until no byte was free, and then exited at every start.

**Cause.** Only the share's segments stopped at the reserve. Records and the recent payloads did not.

**Fix.** The write job measures the disk before each item, and drops it at the reserve. Backfill and the older snapshots then request nothing. At most one item passes the reserve.

**Cost.** At the reserve, no peer repairs a damaged item either.

**Test.** `backfill_pauses_at_the_reserve`.
