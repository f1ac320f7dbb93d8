# The fork-choice data structure

## Problem

With 300,000 validators, the targets are 10 µs for one 146-vote aggregate plus the head at 96
unfinalized blocks, 50 µs at 8,192 blocks, and 3 ms for 300,000 changed votes. Fork choice may use about
50 MiB after 256 epochs without finality, and cannot delete an expired vote. A naive recount takes 0.6
to 0.9 ms per head at 96 blocks and 1.1 to 1.6 ms at 8,192.

## Finding the head

Only the last option was built; the others were rejected by analysis.

| Option | Assessment |
| --- | --- |
| A pass over all nodes per head (proto-array) | Linear in the tree: 24,576 nodes at 8,192 blocks. |
| Propagate deltas upwards until they cancel | First votes, and votes that cross a deep fork, still walk the whole depth. |
| Collapse chains without forks | Every block with a payload forks into full and empty, so nothing collapses. |
| Jump to the deepest node with over half the weight | Needs a dynamic Euler tour, and still walks chains without weight. |
| A link-cut tree | Logarithmic, but every update is a pointer-chasing splay. |
| Paths with array segment trees | Chosen. |

A range of a path is summarized by its weight and an *exit threshold*: the descent leaves the path
within the range if less than that weight follows it. Two summaries combine with one addition, one
subtraction and one maximum. The tie-break adds 1 to the threshold, and a non-viable successor makes it
infinite. The PTC and boost rules touch only the last two slots, so they stay outside the structure.

Appending to whichever child came first would start a new path after every orphan. A side path
therefore swaps with the rest of its parent's path when it is more than twice as long.

A block's nodes must be added as viable and corrected afterwards. Otherwise a chain without payloads
loses its only viable leaf for a moment, and each block costs a walk to the root and back.

## Holding votes

Validator indices for 256 epochs would take 293 MiB, so votes are bitfields over committee positions.
Recounting them at each move of the vote window would regenerate up to 256 shufflings. Instead each
validator also has its latest *included* vote, and expiry copies that over the latest counted one.

## Tuning

Unless noted, a row is three alternating runs of `cassowary bench fork-choice` before and after a change,
on a 32-vCPU Zen 5 virtual machine with a load average of 16 to 25 from other work. The same binary
varied by a factor of two, so only large differences mean anything.

| Change | Figure | Before | After |
| --- | --- | --- | --- |
| Store expired gossip as its difference from the first inclusion | MiB after 256 epochs on two branches | 60.0 to 60.1 | 41.8 to 42.0 |
| Skip the expiry pass when no gossip expires, and do not count an included vote twice | 40,000 blocks, ms | 863 to 1,347 | 632 to 670 |
| Load a batch of votes before updating them (measured with the two rows above) | Aggregate at 96 blocks, µs | 13.4 to 21.7 | 14.9 to 16.5 |
| Balances as 2-byte multiples of their greatest common divisor (consecutive series, not alternated) | All votes, ms | 7.4 to 8.0 | 3.5 to 6.3 |
| Preload the changed tree nodes, and keep a node's threshold when only its weight changes | Aggregate at 8,192 blocks, µs | 49 to 95 | 32 to 39 |
| Merge votes without branches | Samples of one profile in `mark_included`, relative to the naive recount's | 1.19 | 0.68 |

The wrong guess was that batching the loads would suffice for all votes: it moved that figure from
6.0-9.2 ms to 7.4-8.0 ms, which is noise.

## Targets, and one update per path

Pruning and expiry each scanned the validators, 2.5 ms together on the first block of an epoch. A vote
is now a 4-byte index into a table of (slot, node) pairs, which also holds the weights. Pruning rewrites
only the table, and expiry visits only the votes that no block included. In the same commit, weight
changes are staged and each path's segment tree is updated once, level by level.

The variants ran at the same time, at a load average of 45 to 200. Each cell is the median of 5 or 6 runs.

| Change | Figure | Before | After |
| --- | --- | --- | --- |
| Targets and staged paths | Aggregate at 96 blocks, µs | 13.8 | 7.2 |
| | Aggregate at 8,192 blocks, µs | 40 | 13.5 |
| | All votes, ms | 6.9 | 4.5 |
| Defer gossip to the next head and count it in validator order | All votes, ms | 4.5 | 3.1 |
| | The same, relative to the naive recount of the same run | 0.58 | 0.54 |

The second change is worth less than the absolute times suggest: about 8%, and one series showed no
gain. I expected far more. The members of 2,080 aggregates still come from 32 lists that are cold, and
that load took the place of the vote array's in the profile. At 3,000,000 validators it gains nothing,
because 1,024 deferred aggregates are a twentieth of the epoch. A limit of 4,096 made no measurable
difference at 300,000.

## An epoch of changed votes

After the changes above, `all_votes_ms` was 3.0 to 4.8 ms against a target of 3, and 80 ms at 3,000,000
validators. The deferred list held 1,024 aggregates, so an epoch passed over the validators twice, or twenty
times at the larger size, and each pass loaded every cache line of latest votes again.

The first table alternates release builds of the three commits, seven runs each, on the 32-vCPU machine at
a load average of 20 to 66. No idle machine was available. The same binary runs at one of two speeds, 1.6 times
apart, probably according to the load on the core's other thread. The naive recount of the same run follows
that, so the ratio to it is the steadier figure.

| Change | All votes, ms, in order of the runs | Median ratio to the naive recount |
| --- | --- | --- |
| Before | 4.74, 2.96, 3.17, 4.27, 3.07, 3.36, 4.67 | 0.58 |
| Unite the deferred aggregates of a group, and count the groups of a shuffling in tiles of 32,768 positions | 3.69, 2.36, 2.38, 2.32, 2.27, 3.52, 3.53 | 0.43 |
| Also pass runs of set bits as slices of the committee, and list changed targets in a second pass | 2.65, 1.63, 2.46, 1.55, 1.54, 2.48, 2.61 | 0.30 |

Five more alternating runs at a load of 22 to 24, after the later changes to the tree and the position set, took 2.95 to
3.11 ms before and 1.52 to 2.61 ms after. At 3,000,000 validators the time fell from 62 to 81 ms to 21 to 27 ms.

The benchmark's committees vote in full, which favours runs. In a copy of it with a random 2% absent, five
alternating runs took 2.3 to 3.7 ms before and 1.1 to 2.0 ms after. The single-aggregate figures did not
change beyond their noise.

What did not work, from three or four alternating runs each:

| Attempt | Result |
| --- | --- |
| One fused loop without the gather arrays, with a branch for a target's first change | All votes as fast as the chosen form, but one aggregate took 10 to 12 µs instead of 7 to 8 |
| The fused loop without that branch | All votes 2.7 to 2.8 ms against 2.3 to 2.7, and one aggregate 8 to 10 µs |
| Reading each tile's latest votes and balances sequentially first, as a prefetch | No difference at any tile size |
| Tiles of 4,096 positions, which fit the L1 cache | Counting took about 35% longer; 8,192 about 10% longer; 131,072 the same |

The wrong guess was that cache misses were nearly all of the cost. With every line loaded once, counting
still took 7 ns per vote, and the rest of the gain came from fewer instructions and dependent stores.

## Roofline and what remains

A plain array update of 300,000 votes takes 0.6 ms. It receives no aggregates, and reads no member list and no
balance. Of the 1.5 ms at the faster speed, 0.6 ms admits the 2,080 aggregates (a B-tree lookup, a difference and
two unions each), and 0.9 ms counts the votes, at 3 ns each.

Not tried: huge pages, AVX-512 gathers, and packing the balance into the vote's word, which would limit the
table to about a million targets.
