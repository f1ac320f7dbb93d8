# F832: One failed read deleted a payload (fixed)

A model's review suspected it of the migration, and the test confirmed it.

**Cause.** Every `EIO` counted as a lost sector. The migration then cut the payload from its old file. The scrub likewise dropped a payload from its index, and a write cleared the disk block before it.

**Fix.** A range is lost only after three failed reads.

**Cost.** A bad sector takes three attempts. An outage that outlasts them still counts as damage.

**Test.** `transient_read_errors_in_the_migration_lose_nothing`.
