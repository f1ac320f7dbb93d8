# F412: On a full btrfs volume, a lower retention could not free space

Every start exited with ENOSPC.

**Cause.** The store overwrote its manifest before it deleted, and an overwrite needs space on a copy-on-write file system.

**Fix.** `PayloadRetention::apply` runs before any store opens. It reads the anchor, unlinks the expired payload files, and only then writes the new value. The store does not count an expired payload as lost. If the process stops between the deletion and that write, the old retention applies, and backfill asks for the payloads again.

**Test.** `lower_retention_deletes_payloads_before_its_first_write`.
