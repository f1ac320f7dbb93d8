# Collecting PTC votes and sync votes

## Problem

A full head needs 257 PTC seats. Each of about 400 voters flooded its own vote, and each hop batched votes for up to 60 ms to save
packets. `simulate-network` showed what that costs at 1,000 nodes: the payload was stored after 137 ms at the p99, and the head was
full after 503 ms, against a bound of 129. Each node verified 535 PTC and sync votes a slot, or 105 ms under BLS.

Unless stated otherwise, figures are from one run of `simulate-network --payload-kib 8 --bls-delays` with seed 0, on virtual time: 24
slots at 120 nodes, and 4 at 1,000. Verification time is modelled from the measured costs of BLS. Datagrams and bytes are all that
a node receives in one slot, and vary by a tenth between runs. Commit 3caefb1 selects the variants with `T_*` environment variables.

## Designs

| Design | Nodes | Full head, p50 and p99 in ms | Votes verified | BLS ms | Packets with these votes | Datagrams | KB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before: single votes, 60 ms batches, the old block relay | 120 | 280, 350 | 119 | 32 | | 311 | 159 |
| | 1,000 | 426, 503 | 535 | 105 | | 664 | 517 |
| Single votes, 10 ms batches, compressed | 120 | 167, 216 | 119 | 41 | 75 | 302 | 118 |
| | 1,000 | 218, 265 | 535 | 118 | 163 | 500 | 307 |
| Collectors, 30 ms window (chosen) | 120 | 185, 234 | 13 | 13 | 24 | 215 | 61 |
| | 1,000 | 202, 255 | 18 | 16 | 25 | 355 | 125 |

The guess was that aggregation would bring the latency. It does not: the shorter batches do, and at 120 nodes single votes are
18 ms faster. Collectors make that speed affordable, with a seventh of the packets and of the verification at 1,000 nodes.

| Change by itself | Effect |
| --- | --- |
| A window of 60 ms | p99 233 instead of 227 ms, for one vote fewer |
| A collector sends to 12 further peers instead of 6 | 227 instead of 229 ms; not kept |
| zstd on frames, at 1,000 nodes | Committee aggregates take 63 packets instead of 103 |

Designs that were considered and not built:

| Design | Why not |
| --- | --- |
| Every node merges all it has, with a count for each seat | Counts grow exponentially with the hops, and a block still needs 0/1 bits from a second path. |
| Votes follow the key's path backwards | That path is known to be alive, but a region has many entry points, so there would be dozens of aggregates. |
| Each hop merges its children's votes | Each hop would have to wait. Passing single votes up costs a node one packet a slot on average. |
| Two paths for each vote | Aggregates would overlap, and a block has room for one sync aggregate. |
| Merging the votes that have timed out | A lost packet would make that sum overlap the collector's. Single votes are always inside an aggregate or outside it. |

## Faults

One path survives four hops with a fifth of the relays lying only 41% of the time. Latency therefore rests on the timeout, and
routes only decide the cost. Full head at the p99 in ms, at 120 nodes:

| Fault | Before | Collectors | Votes verified |
| --- | --- | --- | --- |
| A fifth silent | 395 | 249 | 21 |
| A fifth lying | 387 | 234 | 20 |
| A tenth killed 100 ms before the reveal (5 slots) | 407, maximum 2,093 | 252, maximum 271 | 26 |

The simulator's voters are the same in every slot, so their paths learn to avoid silent and lying relays sooner than those of a real
PTC would. The row with killed nodes has no such advantage.

At 6,000 nodes, with one run of 1 to 4 slots for each row, p99 in ms:

| Fault | Block | Stored | Full head | Votes verified |
| --- | --- | --- | --- | --- |
| None, with a timeout margin of 30 ms | 135 | 120 | 298 | 20 |
| A fifth lying, with the same margin | 142 | 119 | 274 | 21 |
| A fifth silent | 140 | 126 | 299 | 22 |
| A tenth killed | 134 | 110 | 301 | 118 |

The slowest node of the last row took 1,976 ms, which fits an announcement: probably all four of its providers were dead.

## Mistakes

- The timeout first had a margin of 30 ms. With 124 processes on 8 cores and no fault, two sampled nodes each timed out every second slot,
  probably behind relays that were still storing the payload. It is now 100 ms, which changes the rows above by 12 ms at most.
  That run was not repeated.
- With a handful of aggregates, one node of the test with half of the nodes hostile missed the majority for a whole slot. Hundreds of
  single votes had given many chances of an announcement. PTC votes now have four providers of their own, and are announced to 8 peers.
- A sync vote that timed out waited in the 600 ms batch, so every node below it timed out too and blamed an honest parent.
- To save packets, a node first sent no route to a peer that had a better one. Two nodes could then keep each other's outdated route. With
  liars a node verified 44 votes; with worse routes always sent, 17.
