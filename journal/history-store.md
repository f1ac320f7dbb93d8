# The history store

[history-parts.md](history-parts.md) replaces the choice of the manifest and of stored records below.

## Problem

Verified history must survive a power loss at any write, never be served when damaged, be provable against
any finalized checkpoint, and serve 50,000 records a second on 4 cores. The anchor moves every epoch, and
peers have different anchors.

## The record of what is verified

These options were compared on paper; only the last was built.

| Option | Why not |
| --- | --- |
| `redb` | A flipped bit in its file must lose nothing but the damaged items. That would need a checksum in every value, and would still depend on how its tree reads a damaged page. |
| One manifest, rewritten by each commit | 1.4 MB a commit at 1,080,000 slots, and quadratic in the length of history. |
| An append-only log | Needs compaction, because the newest chunk and the anchor change every epoch. |
| Two fixed copies of a manifest for each period (chosen) | A commit writes about 10 KB for each period that it touches, with one fsync. Damage loses at most one period's entries. |

Opening the store syncs the manifest and the anchor. Otherwise a process that was killed between a write
and its fsync would report, after its restart, ranges that a power loss could still take back.

## Peers with other anchors

The first design let the verifier accept a chunk of any length, with or without a branch. It could not
tell a truncated response from an older anchor. Putting the length and the presence of the branch in the
request makes every failure a ban, and a row refers only to earlier rows, so a server truncates by copying.

A chunk of the unfinished period has no branch, and by the time the period ends the anchor's `block_roots`
has begun to overwrite it. So the manifest keeps every proven node of the tree above the period's chunks,
from each anchor's `block_roots` and from each branch received. Branches are read from that tree.

The committee of a period is in no state two periods later. A node whose finality jumps that far needs it
from the period's first block, so `BlockRecord` carries it. If the period has no block, the committee may
be in no post-state at all; the record then proves that the period is empty and has no committee.

## Reading a record

| Option | Bytes read for a record |
| --- | --- |
| One checksum for each chunk | 360 KB |
| A separate table of headers and bids | 600 a block, but 600 more stored for each slot |
| Checksummed 2 KiB pages, with row offsets and operations roots (chosen) | About 6 KB, for 39 more stored for each slot |

`history_costs` on one loaded core, three runs each:

| Case | µs a record |
| --- | --- |
| Chunk index cached, 16 to 32 chunks | 7.5 to 11.8 |
| Chunk index cached, 256 chunks | 15.1 |
| About nine in ten indices not cached (a cache of one entry) | 34 to 35 |
| Ranges of 256 slots | 1.7 to 3.0 |

A cached record hashes about 55 nodes in batches of two, at SHA-NI's 55 ns; a miss reads 17 KB and hashes
the chunk's 255 nodes. Even with every index missing, 4 cores build over 100,000 records a second, before
JSON and HTTP. The cache began with 128 entries and then had 512; [api.md](api.md) says how it came to hold all.

A full branch for the child would double the record. It shares all but one node with the parent's on
average, so it stops where the two meet.

## Do the tests detect faults?

With three bugs planted together (no check of the preceding header's slot, no fsync of the data file, no
check that the child is finalized), five tests failed, among them the one written for each bug.
