# K66: three durability fixes had never run against their fault

Known from [disk-damage.md](../disk-damage.md) and [review.md](../review.md). Each has now run once on an unchanged node, with faults
that `strace -e inject` put into its system calls. None showed a bug.

| Fault | Result |
| --- | --- |
| `fsync` of `history/` or of `chain/` fails with `EIO` | The node exits with code 1 and names the directory. The next start catches up and has complete history. |
| `SIGKILL` between the `mkdir` of the data directory and the `fsync` of its parent | The next start syncs the parent before it creates anything. |
| `fdatasync` of the manifest fails with `EIO` | The node calls `fadvise(DONTNEED)` on that file and exits with code 1. The next start has complete history. |

The injected error leaves the pages dirty, so the run shows the call and not the kernel's eviction after a real failed write. A torn
sector that damages synced bytes is disk damage: checksums find it, and the data is fetched again (K17).
