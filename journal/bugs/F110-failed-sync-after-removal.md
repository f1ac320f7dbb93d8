# F110: A failed fsync after success made the restart publish again

An independent test of the fix for F69 found it, with EIO on the last fsync of the state directory.

**Cause.** That error gave exit code 1, although the progress file was gone.

**Fix.** It is a warning. A SIGKILL between the removal and the exit has the same effect, and no order of the two avoids it; `--keep-progress` does.

**Test.** `removal_succeeds_although_its_sync_fails` in `crates/node/src/builder/publisher.rs`.

**Rerun** on processes: exit code 0, and each line once.
