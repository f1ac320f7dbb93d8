# The chain store's table, or `redb`

The table is a hand-written log-structured merge tree of 1,100 lines, and no database had been tried for it. `table_costs` (commit b91ce2a5) gave both the seven changes of each of
300,000 blocks without finality. `redb` 5.0.1 had a cache of 12 MiB, one commit a block without an fsync, and an fsync every 10,000 blocks. Three alternating runs of a dev build, on a shared disk:

| | Table | `redb` |
| --- | --- | --- |
| A block's changes: median; p99 | 4.1 to 4.6; 7 µs | 70 to 74; 128 to 138 µs |
| The slowest block | 1.1 to 1.2 s | 0.17 to 0.19 s |
| Lookup of an absent root, as for each new block | 0.5 to 0.6 µs | 3.2 to 3.6 µs |
| Lookup of an old root | 25 to 30 µs | 6 to 7 µs |
| Bytes written; files | 846; 309 MB, with mirrors | 1,698; 570 MB |
| 1,500,000 lookups after 200 flipped bits in the largest file | All right | **58 wrong, 4 panics**, no error |

The table's slowest block is a merge that the trial ran inline. A node runs it on a disk thread.

**The table stays.** Speed does not decide it, since either is small beside an import. `redb` checks no checksum when it reads, so damage gives wrong answers, or a panic that aborts the node.
A checksum in each value would not cover keys and branch pages, where damage turns into "absent". The table also writes nothing while the chain finalizes, and its flush is a disk job that the simulator schedules.

Not tried: `redb` behind a backend that checksums and mirrors each page. It would need much of the code that it replaces.
