# Memory without finality

## Problem

Only finality removes blocks, and each cost about 5 KB: 246 MiB at 40,000 blocks, before networking.
From the sizes of the types, about half was votes: a 1.2 KB bitmap and a list of late voters for each
block, with their groups and committee handles. The rest was spread over five structures that each kept
roots, checkpoints or a header for every block.

All figures are `chain_timing restart` on `generate DIR N 0.3 100`, at 300,000 validators, on a busy
32-vCPU machine. The peak varied by under 1% between runs. The head and the view digest are the same in
every row, and also after 130 further blocks have restored finality.

| Build | 10,000 blocks | 40,000 | 80,000 | 40,000, then finality |
| --- | --- | --- | --- | --- |
| Release 0.1.0 | not measured | 246 MiB | 438 MiB | 269 MiB |
| Scratch file, and indices in place of roots | 63 MiB | 106 MiB | 157 MiB | 128 MiB |
| Also no path for a block's unused branch | 62 MiB | 101 MiB | 145 MiB | not measured |

The changes of the second row were measured only together. The slope fell from 5.0 to 1.2 KB a block.
The block that restores finality took 330 ms, and 256 ms before, in one run each: pruning now reads
every spilled epoch to take its votes out of the digest.

## Options for the votes

Only the last was built.

| Option | Why not |
| --- | --- |
| Drop old votes once every voter has a later one | Pruning can remove the later vote and uncover the earlier one, and the digest must lose exactly what it gained. |
| Read included votes back from the stored blocks | Expired gossip is in no block, and must return if pruning lowers the view slot. |
| A memory-mapped heap | It needs `unsafe`, turns a read error into a signal, and the pages still count as resident. |
| Spill whole epochs behind a trait (chosen) | Fork choice still does no I/O itself, and a property test runs it with nothing resident against one that never spills. |

The unit is an epoch, because an index entry for each slot would itself cost 50 bytes a block. A
committee handle for each slot cost more than that, so one handle now derives the others of its shuffling.
A late vote loads its epoch, and the 8 most recently loaded stay, so syncing an old fork does not thrash.

## What remains

The goal was a few hundred bytes a block, and it was missed. These sizes are computed from the types,
and explain about two thirds of the measured slope. The rest was not attributed; the state cache, which
is bounded at 48 MiB, may still have been growing with the inactivity leak.

| Structure | Bytes a block |
| --- | --- |
| Fork choice: three nodes and a priority | 176 |
| Fork choice: the main path's segment tree | 70 to 135 |
| Fork choice: the block and its indices | 115 |
| Fork choice: vote targets | 60 to 120 |
| The chain's tree | 140 |
| The store's index | 125 |

A fixed bound needs these on disk too. Fork choice would have to collapse an old run without forks
into one node and split it when a message names a block inside, and the two root indices would become
an on-disk hash table. Neither was tried.

## Restart

The scratch file left it unchanged: three alternating runs of 40,000 blocks took 48, 50 and 42 s, against 48, 46 and 39 s
for release 0.1.0. The profile of a replay has no cheap part: 28% is hashing, 25% is the epoch transition, 7% counts
votes and 5% shuffles. But of each post-state the chain keeps only three checkpoints and three shuffling handles.

| Option | Result |
| --- | --- |
| Replay the runs between stored states on several threads | Not built: it saves no CPU time, and puts threads into the state machine. |
| An optional file with each block's checkpoints and seeds | Not built: it would also cover forks, but needs a format and pruning, trusts values that nothing checks, and does not help a directory of an earlier release. |
| Derive them from the stored states on both sides of a run (chosen) | No new data. |

If both states have the same checkpoints, so has every block between them. Justified and finalized epochs never decrease,
and an unrealized justification can vanish only through a slashing, so a run with a slashing is replayed; a test builds
that case. Seeds follow from the RANDAO reveals, and the exited validators from the later state's append-only exit queue.
The derived seeds must equal those of the later state. The replay's other purpose was to find a block that was corrupted
before its checksum was computed. The hash chain from one state to the other finds that too.

`generate` now stores a state every 256 slots, as a node does. Three alternating runs on the same directories, at a
load average of 70 to 95, with equal view digests:

| Blocks | Replay | Derived | Peak RSS, replay and derived |
| --- | --- | --- | --- |
| 10,000 | 6.6, 8.5, 7.0 s | 3.0, 3.1, 2.7 s | 62 and 62 MiB |
| 40,000 | 33, 29, 30 s | 9.2, 7.9, 10.4 s | 100 and 102 MiB |
| 80,000 | 68, 65, 65 s | 19.4, 19.5, 19.7 s | 147 and 150 MiB |

Of what remains, about a third counts each block's votes in fork choice, 12% shuffles, and about 17% hashes
blocks and stored states. Counting only each validator's last vote would still need every shuffling, since nothing else shows that an
offline validator has no vote. A fork inside a run regenerates its parent's state, so with an orphan in every 256 slots
much of the gain is lost. That case was not measured.

## A million blocks

The sections above describe release 0.3.0 (commit 115c420). The next goal was 256 MiB and a restart in 5 s after 1,000,000 blocks.

| Option | Why not |
| --- | --- |
| Treat an old block of the head's chain as an anchor, and ignore older forks | The head would depend on when a node moved that anchor, and a partition that outlasts the window could not heal. |
| Page every structure of fork choice | A dozen structures on the path of each vote, and a restart would still have to count every old vote. |
| Only shrink the structures | By the sizes of the types, the two block indices alone would keep 140 MiB. |
| Fold fork choice, page the two indices, and save a summary (chosen) | |

Only the last was built. Three observations made it small enough:

- Old votes matter only as each validator's latest one. The exception is pruning to an old checkpoint, which can uncover an earlier vote.
  That needs two thirds of the stake and happens about once, so it restarts fork choice from the stored blocks.
- The digest need not hash votes from before the vote window. They count only inside live blocks, whose roots it already has. Without
  this, a late fork would need the old vote groups to update the digest.
- Fork choice needs no unconnected block. The chain has them all, and passes each on when it connects. The spilling of their votes is gone.

The subtle part is a descent without weight: it ends at the first stored payload that the chain did not include. Keeping every such
block would keep all late payloads, so only the first after each kept block stays, and a message unfolds its whole interval. A property test
compares heads and digests with an unfolded fork choice after every message, with and without restarts from a summary; 6,000 seeds pass.
It fails if the rule for exits, siblings or checkpoints is removed. It did not notice the removal of the rule for viability, which has its own test.

`chain_timing stall DIR 1000000 300000 5000` and `chain_timing restart DIR`, on an 8-core AMD EPYC VM that ran other work too, with a warm page cache.
Payloads have 100 bytes, and a state is stored every 512 blocks. The generator's orphans then equalled their siblings, so this chain has no fork. All
builds select the same head.

| Build | Restart | Peak RSS | Without a summary |
| --- | --- | --- | --- |
| Before | | | 94 s, 1,569 MiB |
| Folding, paged tree, dense index in memory, summary | 3.4; 3.8; 4.0 s | 231 MiB | 109 s, 266 MiB |
| Also the index paged | 3.1 s | 168 MiB | 157 s, of which 31 s read files; 206 MiB |
| The same with 8,192 validators and 10,000 orphans | 3.1; 3.0; 2.7 s | 108 MiB | not measured |

The summary has 213 MiB, and writing it takes the head thread 1.2 to 1.5 s, once in 1,024 blocks.

The first input was useless: at a steady participation of 30% the chain did finalize, presumably once the leak had left a few validators with
all weight. Its restore also peaked at 1,289 MiB. That was not profiled, but reading found two causes. Blocks with an unrealized justification were never
folded, and each epoch's shufflings kept their own version of the exit queue. Both are changed; that input was not generated again. The
generator now includes votes only in every fifth epoch.

Left: a repair, or a start between the return of finality and the end of archiving, reads the whole chain.

A node process without peers loaded the same chain in 4.3, 4.6 and 4.1 s. Sizing the two hash tables before the load made that 3.3 s in three runs, on a
quieter machine, with a peak of 180 MiB. Its first start, without a summary, took 158 s and 197 MiB.

## A fixed bound

The design above (commit f5a2168) still grew by 50 bytes a block, and its figures had no forks. With an orphan in every 100 slots, fork choice kept 77,493 of
1,010,001 blocks, and a start without a summary peaked at 301 MiB. The growth had seven sources: two hash tables, two slot orders, the page tables, a context for each
epoch, and the blocks that each 256 slots and each fork left in fork choice. Every summary rewrote all of it.

| Option | Why not |
| --- | --- |
| Write the old summary from a copy-on-write snapshot | It frees the head thread, and bounds nothing. |
| An embedded B-tree database | A commit must not run on the head thread, so it needs the same layer of changed entries. It would also have to run on `MemoryDisk` and check every page that it reads. None was tried. |
| Hash tables in the scratch file | Each block would write a random page, and a start would still rebuild them. |
| One log-structured table for the store, the tree and fork choice (chosen) | A summary is then a flush, and the scratch file, the paged list and the block list go. |

Fork choice needed three changes. Intervals fold again in levels. A side branch without weight reduces to its first block and its best leaf, and goes
if a descent could not reach it. Only the justified checkpoint pins a block, because an old block is viable only while its unrealized justification has the justified
epoch. The property test passes 5,000 seeds, with several levels. Of five rules removed in turn it noticed four; the rule for the last viable side has its own test.

`chain_timing stall DIR 1000000 300000 100`, in the dev profile on an 8-core VM that ran other work. Both builds give the same head and view digest.

| | Before | After |
| --- | --- | --- |
| `restart`, three alternating runs | 2.8, 2.7, 3.0 s; 191 MiB | 1.0, 1.1, 1.0 s; 126 MiB |
| The same after a kill during `extend DIR 100000 10`, eight runs | not measured | 1.1 to 1.6 s |
| The same with the files out of the page cache | not measured | 2.0 s |
| A node process after such a kill | not measured | 1.9 s; 132 MiB |
| After finality has returned, before any archiving | reads the whole chain | 3.1 s |
| Without a summary | 553 s; 301 MiB | 748 s; 204 MiB |
| Blocks in fork choice | 77,493 | 31,445 |
| Head thread for a summary | 1,240 ms in every 1,024 blocks | at most 17 ms in every 256 |

Most of the 31,445 blocks are presumably there for a latest vote, since the leak ejects validators throughout this chain. With 8,192 validators and an orphan in every 10 slots,
`extend` had 55, 59, 59, 65, 54, 55, 64 and 63 MiB after each 100,000 blocks. On a chain that finalizes (`follow`, 600 blocks, three alternating runs), the median
from block to head is unchanged within the noise: 0.95, 1.02, 0.62 ms before and 1.06, 0.92, 0.61 after. An epoch's first block takes 0.2 ms more, and memory 1 MiB.

The first version kept only the newest slots in memory. Reading it showed that the live path would still read runs: the ancestor search for the finalized checkpoint, a status's list of
leaves, and a fold that appended to its record. Entries in use and the newest members of sets now stay, and a fold adds a record.

The return of finality then blocked the head thread for 1.3 s, reading 10,000 orphans. Finality's job now finds them, and the head thread only applies the result. On 100,000 blocks
with 10,000 orphans (`finalize`), the longest step fell from 364, 379 and 342 ms to 21, 20 and 19.

Left:

- A fold of 31,000 blocks takes the head thread 93 to 119 ms of CPU time, late in a slot and once in 1,024 blocks.
- A fork whose parent is in a much older interval stays in memory until one interval holds both.
- A start without a summary, and a repair, are slower than before. Most of that time replays the states at forks.
- Listing the directory takes memory for each file's name.

## Forks of old blocks

A block whose parent is in another interval stays in memory with that parent. `tests/rule/old_forks.rs` adds one block and one fork in each slot, and counts what a fold keeps.

| The fork's parent | 15,000 slots | 30,000 | 60,000 |
| --- | --- | --- | --- |
| The previous block | 1,410 | 1,198 | 1,383 |
| Genesis | 11,594 | 26,488 | 56,560 |
| The block at half the slot | 17,049 | 39,439 | 84,503 |

The test process had 68 MiB with 120,000 blocks, so a block takes about 550 bytes. No bound was built, and P7 keeps its assumption.

| Option | Why not |
| --- | --- |
| Fold a fork with its parent's interval, or define intervals by depth | All forks can have one parent. A message that names it then unfolds them all, so the peak remains. |
| One more interval that covers everything before the horizon | The same, for any old message. |
| Refuse forks of old blocks beyond a fixed number | Which ones a node holds would depend on their order, for the rest of the stall. |
| Keep each node's children without weight in the table, ordered by viability and root, and load only the best | It would give a bound, but replaces the fold records and unfolding by interval. Not tried. |

A fold of 26,488 blocks took a median of 70, 70 and 74 ms on a loaded 8-core VM, and an unfolding 75, 84 and 62 ms, since both rebuild the tree. The profile is flat: no function has over 8%.
Without the rebuild's unused digest, with reserved tables and with one parent lookup fewer, alternating runs took 59, 53 and 67 ms, and 70, 74 and 81 ms. That change was dropped: small steps need a tree that changes in place.

## Clusters

The forks above are bounded since folding follows the tree. A *cluster* is a connected part of it, or several whose first blocks have one parent. Clusters form a hierarchy like a B-tree's nodes: a new block unfolds the clusters around
its parent, and the next fold regroups their members, splitting only where both parts keep 16. Blocks are only added, so no cluster needs to be merged. Siblings without weight reduce to the best one, also without their parent.

| Option, by reasoning | Why not |
| --- | --- |
| Evict old forks, and restore them all when a descent has no weight | A stall without votes would still grow, and so would one interval's forks. |
| An ordered set of viable leaves on disk | Their order needs an ancestor search for each comparison. |
| Clusters by a hash of each root | A block with many children makes one cluster of any size. |
| Merge clusters by their sizes, without splits | Small ones remain between the large ones at every level. |

The most blocks in memory, with a block and a fork in each slot, folding when a node would (`tests/rule/old_forks.rs`, one run each on a busy machine). Every slot's head and digest equal those of an unfolded fork choice.

| The fork's parent | 12,000 slots | 36,000 | Time for 36,000 |
| --- | --- | --- | --- |
| The previous block | 2,057 | 2,057 | 1.2 s |
| Genesis | 2,116, and 13,049 before | 2,117 | 1.6 s, and 265 s before for 12,000 |
| Genesis, all in slot 1 | 2,049 | 2,049 | 1.2 s |
| The block at half the slot | 2,396 | 2,400 | 6.3 s |
| The fork at half the slot | 2,695 | 2,762 | 8.9 s |
| The fork of 600 slots earlier | 3,757 | 3,814 | 263 s |
| A random block | 4,564 | 4,955 | 417 s |

Those runs moved the horizon in steps of one epoch, and the final code in steps of eight. The property tests passed 4,000 seeds. They found one mistake: a block whose only sibling was in another cluster lost its rank.

The first version read the clusters around the chain's oldest unfolded block from disk in every fold, which two tests of `disk_jobs` found. They now stay in memory between folds.

The peak grows with the number of levels, which is logarithmic. A record can also grow with the square root of the blocks, if a path has a long fork at each of its blocks. That is by reasoning, and was not measured.

## The peak of `floods/without-finality`

It rose from 145 MiB in release 0.3.0 to 184, in one run each, side by side on an 8-core VM. `floods/combined` peaked at 228 MiB. No heap profile was taken, and nothing was changed.

| Suspect | Evidence |
| --- | --- |
| The allocator arenas of the new disk threads | A wrong guess: they held 19 to 23 MiB in both builds, and with `MALLOC_ARENA_MAX=1` the peak was 181 MiB. |
| The Reed-Solomon tables, which are now computed ahead of use | One more mapping of their size, 8 MiB. |
| The Bloom filter | One more mapping of its size, 2 MiB. |
| The table's entries, and more fork blocks | The rest is in the main heap. Near the end a node held 5,400 to 5,500 blocks, against 3,400 to 3,600. The runs had 5.5 MiB, and up to 8 MiB of written entries and 4 MiB of changed ones stay in memory. |

## The rules of folding

The *horizon* is at least 512 slots before the newest live block. Before it, only each validator's latest
vote is kept, and each [cluster](#clusters) moves a block to the `SpillStore` unless a descent could turn or end there. What 16 or more clusters keep is
folded again as one cluster of the next level, up to a single one.

| A block stays if | Because |
| --- | --- |
| A latest vote, a newer vote or the justified checkpoint names it | It has weight of its own, or starts the descent |
| A child is in another cluster, or it is a first block above one that stays | Clusters unfold separately |
| It is viable and a child is not, or it is the first such child of a branch | It decides viability |
| The chains of two such blocks part at it | They compete by weight |
| Between two of the above, it is the first at which a descent without weight turns off: to a sibling with a higher root, or to a payload that the chain does not include | Later ones are never taken |
| Between two of the above, it is the last with a viable leaf off their chain, and the lower one may have none | A descent with weight turns off there |
| It is the first or the last block of the best side branch at one of these | The first is ranked by its root, and the last is the head |

A block, payload or vote that names an old block first unfolds the clusters around that block, one of each level. If a checkpoint before
the horizon is finalized, pruning could uncover votes that were dropped, so the node starts a new fork choice there
from the stored blocks and its vote pools. The node passes a block to fork choice only once it is connected.

A fold and an unfolding each rebuild the tree, which takes the head thread 2 to 5 µs for each block in memory. A fold is due once in 1,024 blocks, and runs two thirds into a slot,
after the deadlines of the block and the payload. An import folds only if that is overdue by 256 blocks: during sync, or after an unfolding.
