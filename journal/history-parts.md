# Parts, records and one manifest

## Problem

A finalized block could be in `chain/`, a chunk or a suffix file, and a block root had four sources. Each place had its own
rules for linking, damage and rejoins, and about twenty bugs lay between them. F341, F344 and F400 were still open, and none could be
fixed without a new format. The store also had to prepare for old blocks that only some nodes keep: proofs must work without
blocks, and removing blocks must free space.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Blocks whose chunk is incomplete | A list of *parts* for each chunk, joined when they touch | One slot range for each chunk: two joins within one chunk, or a damaged block, leave a hole, and one side would be lost. Rows with holes: each row implies its parent's root. |
| Records | A second item with the layout of a chunk and shorter rows, so one index type reads both. Damaged records are rebuilt from the blocks. | Splitting each row's columns between the two items saves about 290 bytes a slot, but every chunk response would be reassembled, and the migration would rewrite every block. |
| Freeing blocks | One file, with holes punched for removed chunks, so a segment can have any size | A file for each period: a commit of a backfill in random order would sync up to 132 files. A file for each chunk: 50,781 files at 13,000,000 slots. |
| Block roots outside records | One item of 8 KiB for each chunk that no part covers, never trusted | Such an item for every chunk: 32 more bytes a slot, and records would depend on it. |
| Manifest | Two logs of one record for each period, aligned to disk blocks and compacted at three times their size | Larger fixed slots: parts have no useful bound. One snapshot and deltas: less to write, but one hit in each copy would lose all periods. |
| Links at a start | The manifest has each part's last root and chunk root, and each page's checksum covers the last root | Reading each chunk's roots, as before: 416 MB at 13,000,000 slots. |
| Payloads | The manifest has a bit for each stored payload of a linked block, set from the payload store's index | No bits: each coverage would read the indices of all segments. |

The store's own blocks skip the proof against the anchor and are linked by the store, like any stored part. That removed the code that
built a branch for them, and lets a chain store that is older than the history be archived.

## Migration

Stored blocks have the same form as before, so they stay where they are, and everything before the commit point only adds files. An interrupted
run starts again, and a full disk leaves the directory as the earlier release wrote it. The price is free space for the records. Moving the blocks
from the end of their file would have needed as much, and a resumable state. Payload files do shrink from their end, since they are the bulk.

## Measurements

`bench backfill --validators 16384 --cores 1 --holders 1`, 1,080,000 slots, alternately on two idle cores of a loaded machine. Blocks of so few
validators are small, so records weigh more than at the default count, which was not run.

| Release | Seconds | CPU seconds | Bytes a slot | Peak MiB |
| --- | --- | --- | --- | --- |
| 0.5.3 | 10.19, 8.52, 9.04 | 10.04, 8.42, 8.90 | 991 | 80 to 84 |
| Parts | 10.65, 9.01, 10.22 | 10.44, 8.86, 10.00 | 1,340 to 1,344 | 91 to 92 |

With `--cores 3`, 0.5.3 took 6.47, 6.58 and 5.19 s, and parts 6.93, 5.39 and 6.70 s: 4% more on average, and 6% more CPU time.

The first version took 16% and 21% more CPU time in two runs on busy cores. Its profile showed the sync bits encoded a second time, a second copy of each
chunk's blocks, and a device request for each chunk's records. The three were removed together, and not timed one by one.

A chain of 13,000,000 slots, nearly all skipped, has as many parts as a full one. In one run of the dev profile on the loaded machine, each copy of its manifest had 26 MB,
a start took 0.58 s, and archiving an epoch 0.31 to 0.33 s. Each commit still visits every chunk's entry.

## Wrong guesses

- A part that extends past the anchor was first treated as served in full. Archiving then skipped the node's own blocks in those slots, which
  loses them if the part came from the link to a checkpoint that the operator abandons. `link_to_an_abandoned_checkpoint_of_another_chain_costs_no_own_block` covers it.
- The redesign was expected to save about 700 lines. The store went from 4,288 to 4,127 lines without tests, plus 405 for the migration. Records,
  the removal of blocks, the stored retention and a growing key file took most of what suffixes, retained anchors and payload files gave.
