# One place for a payload

## Problem

A payload was written to the chain log, copied to `history/payloads-*` at finality, and copied by a second path before a rejoin. Each copy needed the payload's block, an intact
path through the log, and free space. F300, F320, F322 and F400 were all a copy that did not happen before the source was deleted.

## Options

| Option | Result |
| --- | --- |
| Write live payloads to the history's old files: a table with one entry for each slot | Not built. A slot has several payloads while forks exist, the table and the data are two writes far apart, and only the manifest said which entries count. It would have needed no migration. |
| One file for each payload | Not built. A live payload would need a second fsync for its directory entry, and an archive millions of inodes. |
| Entries in the chain's table | Not built. Its memory is bounded, but a start without a summary would have to read every payload. |
| Records aligned to 4 KiB, so that a search needs no secret | Not built. A builder controls what is at an aligned offset of its payload just as well, and payloads of 1 KB would take four times the space. |
| **Append-only segments with authenticated headers, and an index that only caches them** | Chosen. One fsync makes a payload durable, a start reads nothing, and each of header and index restores the other. |

The store is in `history/`, because an operator who has put the archive on a large volume has put that directory there. Excluded payloads are removed by punching holes, since
compaction would need free space and would move bytes under readers. Segments have 1,024 slots as before: 256 would suit shares a little better, and give 100,000 files after five years.

## The block's fsync

A full head must survive a power loss with its block. One fsync of the log used to cover both, and now they are in two files. `payload_costs` (an example of the storage crate), on ext4
in a VM, medians of three runs in ms:

| Payload | One write and fsync | Both fsyncs in parallel | The log synced at the seal |
| --- | --- | --- | --- |
| 1 KB | 0.31, 0.27, 0.27 | 0.54, 0.44, 0.45 | 0.33, 0.27, 0.26 |
| 130 KB | 0.48, 0.52, 0.61 | 0.63, 0.76, 0.89 | 0.45, 0.52, 0.64 |
| 4 MB | 4.5, 3.2, 3.1 | 5.9, 3.8, 3.7 | 5.3, 3.3, 3.3 |

The guess that two parallel fsyncs cost as much as one was wrong: ext4 commits its journal for each in turn. The seal now starts the log's fsync. Starting it with the block was rejected, because the vote's
fsync is due at that moment. A payload without a seal takes the parallel path.

## Other figures

With a million payloads in the page cache, listing the 977 segments takes 6 to 7 ms, the first read of a segment 0.10 to 0.18 ms, and a later one 2 µs. Decoding index entries as SSZ tuples took 0.37 ms, so they are a struct.

## What a test found

After a truncation, new records reused the lost offsets. A power loss then brought back the old index, whose entry hid the header of a new record. An offset is now never used twice.
