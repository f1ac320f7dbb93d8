# The chain store: a log, and finality without a state write

## Problem

Two latencies run through the disk. A payload must be durable before it counts, and finality must be
durable, with its blocks and state, before the block that advances it becomes the head. That block is
1 in 32, so it is inside the p99.

## Log or `redb`

The first candidate was `redb`. Both ran 400 rounds of a 5 KB block without an fsync and a 130 KB payload
with one, three times alternately, on a disk shared with other jobs (`redb` 5 with a 2 MiB cache).

| | Block, p50 | Block, p99 | Payload, p50 | Payload, p99 | File for 54 MB of data |
| --- | --- | --- | --- | --- | --- |
| `redb` | 40, 41, 43 µs | 135, 178, 124 µs | 1.64, 1.74, 1.57 ms | 10.0, 9.6, 5.6 ms | 85 MB |
| Append-only log | 25, 28, 28 µs | 686, 207, 137 µs | 0.80, 0.84, 0.81 ms | 5.4, 4.8, 4.4 ms | 54 MB |

The log was written first and this comparison came afterwards. It halves the payload's cost and loses
on the block's p99, by an amount that is small beside the 1.7 ms import. The reasons for choosing it
were not speed: one fsync makes a prefix durable, which is the whole crash argument; a damaged record
costs that record; and a wrong directory is refused without a write. The price is about 400 lines of
framing, segments and recovery, and an index in memory.

## Finality

Writing the finalized state takes 10 to 30 ms (the slowest `precompute` calls, which now contain that
write). Instead, a finality record is an 85-byte header that names a base state. States are written
every 256 slots, late in a slot, and the same files bound regeneration without finality. A restart
replays the blocks after the base: 0.2 to 0.3 s in total at 300,000 validators.

Not tried: writing the finality record one slot early, when the last votes of the epoch already imply
it. It would take the last fsync (about 1 ms here) off the head path, but a restarted node could then
hold a finality that no block records.

## Cases found by reasoning about crashes

- After a kill, an unsynced payload reads back from the page cache. Counting it would report a payload
  that a later power loss removes, so `open` syncs before it returns.
- A power loss during the fsync can keep the finality record and lose an earlier block. Recovery takes
  the last record whose chain to its base is intact.
- Re-anchoring at a held block first appended the block again. Once the old segment was removed, the
  payload preceded its block in the log and recovery would have dropped it.

## A buffer that cost 20 MiB

The keys were first one 14 MB record. The process then followed the chain at 65 MiB RSS, but at 42 MiB
with `MALLOC_MMAP_THRESHOLD_=131072`: freeing one large buffer raises glibc's mmap threshold, and later
multi-megabyte buffers fragment the heap. Records of 2,048 keys gave 45 MiB, and lowered the peak from
78 to 46 MiB.
