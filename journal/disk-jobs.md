# Fsyncs off the head thread

## Problem

The head thread waited for the fsync of every payload, signing record, finality record, floor, state and new
segment. With every fsync taking 300 ms, a block that arrived during one became the head 300 ms late, and a vote left
after up to three of them. A disk that is slow for one write thus delayed work that did not depend on it.

## Options

| Option | Outcome |
| --- | --- |
| Make every fsync asynchronous below `Disk`, and hold all outputs until the earlier fsyncs end | Not built. It is small and obviously safe, but a head would still wait behind an unrelated payload. |
| One writer thread with a queue | Not built. A vote would wait behind a payload. |
| Hold only the `Publish` command of a vote | Unsafe, found by reading the code. The vote was already in the pools, where an aggregator's turn, a block or a repair response can carry it to a peer. |
| Write the finality record and the floor at the same time | Not built. It saves one fsync, but a power loss can leave a floor whose block is lost, on every node at once. |
| Jobs in three lanes, whose results the head thread applies | Chosen. |

A job runs at most once, on whichever thread calls it first. The blocking calls of a start, a repair and the tests are
therefore the same code: they run the job themselves, or wait for the thread that does. A lane holds one job, so there is no
queue to limit, the two copies of the signing record are never written together, and the next fsync covers all that
accumulated.

A node that is not current still waits for its fsyncs. It has no head to delay, readiness can rely on the chain's finality
being up to date, and forward sync cannot outrun the disk.

This replaced the special case that postponed only the head block's own finality by one step.

## Measurements

Four nodes and a builder as separate processes, 1,024 validators, 70 slots of 1.2 s, the dev profile, an 8-core VM. A
preloaded library added 300 ms to `fsync` and `fdatasync` from about slot 8 on, because the old build has no `slow-disk` fault. The four
variants ran side by side, with seeds 1, 2 and 3. Each cell has the three p99 values in ms, of 208 to 280 samples.

| Build, fsync | Block to head | Slot start to vote | Reveal to stored |
| --- | --- | --- | --- |
| Before, normal | 2.7, 5.3, 3.8 | 9.6, 12.6, 8.4 | 5.8, 9.8, 17.6 |
| After, normal | 4.2, 5.4, 5.4 | 16.8, 14.0, 12.0 | 13.0, 8.6, 9.6 |
| Before, 300 ms | 300, 300, 300 | 805, 807, 806 | 908, 841, 863 |
| After, 300 ms | 5.1, 5.7, 4.3 | 313, 311, 311 | 321, 309, 319 |

On a fast disk a vote leaves later than before: its median rose from 2.5 or 2.6 ms to between 3.0 and 3.5 ms. The likely cause
is the two thread wake-ups. The median of block to head stayed at 0.7 ms. The lanes were not measured one by one.

## What failed

The first version passed the simulator and reached the target for block to head, but 61 and 62 of 70 payloads were self-built, against
2 and 3 before. A payload revealed in time was durable only after the PTC deadline. The blocked thread used to vote
present late; the free one voted missing on time, and the builder was excluded. A seat now awaits the fsync of a payload that
has arrived by the deadline, and no payload of the three runs was self-built.

Creating the next segment ahead of time would have broken recovery, which synced only the last file. After a kill that can be the empty
new segment, while the one before it has unsynced payloads. Recovery now syncs the last file with a preamble.

## The remaining calls

Summaries, appends, `last_current`, the removal of files and the reads for peers first stayed on the head thread. Only summaries need an fsync, but the kernel can block
any of them on a saturated device, which the added delay does not model. All are now jobs. The check is a count, not a time: `MemoryDisk` counts its calls, and
`tests/disk_jobs.rs` fails if a step of a current node makes one, over 9,000 blocks without finality and its return. It found two that reading had missed: the first steps
read blocks from before the node was current, and finality looked up the oldest stored block. Nothing was measured on a saturated device.

A block in memory would have hidden damage to its record, so finality's job reads the finalized block back before it is reported.

A vote that was signed during another write of the signing record waited for both. With a third copy, two writes can overlap. The first version rotated through all three
copies, and the fuzz target for damaged files failed: with two damaged copies it used a record that was two writes old. The third is now emptied after an overlap.
With 300 ms fsyncs and 500 ms slots, 548 votes of four processes waited 301 ms at the median and 310 at most. A run with the second queue switched off had no longer wait
either (544 votes, 308 ms), so only the unit test shows the gain.

## Left

A message that names an old block makes the head thread read: pages of the table, and the blocks and state file for a regeneration. Moving that needs
every lookup to be able to suspend its message.
