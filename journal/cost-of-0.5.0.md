# What the fixes of 0.5.0 cost the main job

`cassowary devnet` with its defaults, in release builds of commits b9ef390 (0.4.0) and 026f148, alternately on the same 4 cores. The
machine's other 28 cores ran other tests, so the runs vary more than the builds. All six passed. Cells are the p99 of each run.

| Figure | 0.4.0 | 026f148 |
| --- | --- | --- |
| Block to head, ms | 6, 4, 16 | 4, 4, 16 |
| Reveal to full head, ms | 21, 10, 59 | 16, 12, 31 |
| Join to head, ms | 463, 347, 439 | 405, 379, 655 |
| Join to verified history, ms | 1,194, 894, 1,194 | 1,043, 894, 1,642 |
| A node's CPU time a slot, ms | 29, 27, 38 | 30, 31, 38 |
| A node's peak memory, MiB | 53, 53, 53 | 57, 57, 59 |

Memory is 4 to 6 MiB higher. The ranges of the other figures overlap. The figures at scale in [performance.md](../docs/performance.md) were not measured again.
