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

## Large votes

At 10,000 processes the full head waited 247 ms for the PTC, and up to 4.4 s in the slots after an overload. The second had a plain cause: the timeout extension, which stays high for seconds, also stretched the collector's window and each hop's batch.

A vote that adds 32 seats before the majority is now *large*. At most nine fit in a slot, so they need no limit of their own. Rows are four slots of 1,000 nodes, forked from one warm-up, with full heads in ms; the bound is 96; 129.

| Change | p50; p99 | Datagrams a slot |
| --- | --- | --- |
| Before | 198; 245 | 381 |
| It waits for no batch, and its publisher sends it to all peers | 192; 242 | 381 |
| Also: it skips the collector and the timeout extension | 178; 242 | 386 |
| **Also: the first node in each region sends it to 8 more peers** | 178; 237 | 387 |
| That, with a window of 20 ms | 177; 235 | 399 |
| That, with routes of up to 36 ms | 172; 238 | 388 |
| That, with collectors in data centres | 180; 224 | 424 |

From the third row on, the build also has shorter waits for aggregates and a warm-up of its own. The last three were not kept: each is within what another draw of the collectors changes.
[Behind a full queue](shared-queues.md), the wait from stored to full at the median fell from 685 to 342 ms.

**On 850 processes the wait did not fall:** 252 ms. It follows the hosts' stolen time, from 180 ms in a slot with 2% to 345 with 10%. On virtual time, checks that take 8 times as long give 200 to 220 ms, and 12 times as long 275 to 310.
Each of about seven hops checks a pairing, while all nodes of its host do the same.

Forwarding before the check was not built. An honest relay would forward forgeries, so the first forgery would have to switch it off in the whole network, which anyone can cause at no cost. With cores of their own,
all checks on the path take about 10 ms. The other 70 ms above the bound are the way to the collector, its window, and the hops within a region.

## Routes that outlive their collector

[F610](bugs/F610-dead-collector-route.md). `simulate-network` had missed it, since it never kills a voter, seldom a collector, and measures only the first slot after a kill. A patched one killed three collectors and a tenth of the nodes for three slots.
Cells are the median full head in ms of consecutive slots, with checks that take three times as long.

| Variant | Nodes | Slots |
| --- | --- | --- |
| Before | 600 | 312, 363, 360, 334, 334, 390, 393 |
| Three times the budget of route frames | 600 | 312, 371, not run further |
| A route must be shorter than the node's own has been, as in Babel | 600 | 306, 264, 244, 288, 234, 226, 267 |
| The same | 500 | 311, 249, 264, 232, 212, 210 |
| **Also a withdrawal without budget** | 500 | 309, 210, 220, 195, 172, 207 |

A region has more collectors for three slots, with 42 sums in place of 15. With a tenth of the nodes ignoring every vote, as joiners do, about 160 votes a slot timed out; with no routes through them, under 20 from the third slot on,
and the p99 fell from 249 to 295 ms to 229 to 277.

With checks that take 12 times as long, about 200 votes a slot time out without any fault, and the first rule then doubles the sums. A margin of 200 ms instead of 100 ends that, and gains 10 to 35 ms. One of 150 ms already costs 43 ms
in the slot of a kill, which then has 391, so the margin stays.

## The result

`simulate-network --bls-delays --slots 1 --warm-up-slots 3`, one slot of seed 0 for each row. Cells are p50; p99 in ms. Each node has a core of its own, and no joiner loads the links.

| Nodes, payload | Block | Stored | Full head | Its bound |
| --- | --- | --- | --- | --- |
| 10,000, 91 KiB | 106; 138 | 96; 115 | 216; 274 | 88; 141 |
| 10,000, 1,454 KiB | 126; 157 | 103; 132 | 245; 308 | 119; 128 |
| 2,000, 1,454 KiB, a tenth killed | 97; 130 | 96; 118 | 201; 274 | 90; 138 |
| 400, 10 MiB | 95; 124 | 134; 149 | 223; 272 | 91; 145 |

The first two rows took 2,500 CPU s and 34 GiB, so the last two were not run at that size. The kill spares voters and builders.

Six processes on loopback still miss their 7 ms. In three alternating runs on 4 cores, with 300,000 validators and slots of 4 s, the median full head took 11.4, 10.6 and 12.0 ms, against 13.0, 11.8 and 11.5 before, which is within the noise.
The guess that the collector and the batch timer cost several ms there was wrong. That path was not traced again; [vote-jobs.md](vote-jobs.md#reveal-to-full-head) has the last trace and the floor.

## A backbone for the sums

At 10,000 processes the full head still waited 264 ms for the PTC. A single flood is cheap there: a relay checks a block in 2.4 ms. But every node checked and forwarded about eight sums before the majority,
which is some 25 ms of CPU time for each of a host's 40 nodes. Late sums then made voters time out and flood their own votes.

A fixed factor for each check cannot show that, so `simulate-network --cores-per-machine` lets the nodes of a machine wait for each other's work. With `--nodes 1600 --payload-kib 8 --bls-delays --nodes-per-machine 40
--cores-per-machine 8 --cpu-slowdown 3`, the earlier design has the figures of the real run, which were 360; 501. The factor 3 was chosen for that agreement, and 2 gives 244; 330 at 1,000 nodes.

**Decision.** A fifth of the nodes, and three quarters of those with a fast uplink, form a *backbone*, which exchanges the sums as before. The others are *leaves*. Their providers withhold the sums until they have the majority, or for 250 ms,
so a leaf gets one frame from each and checks one batch. Nothing is forwarded unverified. The role is a bit of the subscriptions that release 0.6.0 ignores, so its nodes count as backbone.

Each row is two slots of one run, in which the variants followed each other. Repeats differ by 5 ms with a backbone, and by 25 without.

| Variant | Full head, p50; p99 in ms | PTC and sync votes verified | Datagrams a slot |
| --- | --- | --- | --- |
| Before, twice | 401; 531 and 382; 504 | 75, 67 | 360, 343 |
| Only collectors with fast uplinks | 386; 504 | 71 | 356 |
| The backbone, with those collectors, twice | 269; 343 and 264; 339 | 25, 21 | 272, 270 |
| That, with a window of 43 ms instead of 30 (**40 is chosen**) | 262; 320 | 17 | 260 |
| A window of 20 ms | 277; 363 | 26 | 278 |
| A sum leaves at 48 seats instead of 128 | 263; 338 | 26 | 272 |
| A sum of 12 seats is large | 273; 356 | 33 | 284 |
| The second hop goes to all backbone peers | 269; 341 | 23 | 273 |
| 9 backbone providers instead of 5 | 271; 350 | 21 | 284 |
| A leaf has 3 backbone providers instead of 2 | 272; 347 | 21 | 276 |
| 8%; 35% of the slower nodes are in the backbone | 267; 337 and 287; 372 | 22, 27 | 265, 287 |
| A collector does not send to all backbone peers | 271; 347 | 21 | 268 |

The guess was that further paths would help once the load had fallen. None did: less work beats a shorter path. Collectors with fast uplinks gain nothing measurable here, and are kept for the [earlier result](#large-votes).

| Not built | Why |
| --- | --- |
| Forwarding before the check | It saves checks but no packet, and one forgery would switch it off everywhere |
| The same only on the way to the collector | Those checks wait for no core, so it saves about 5 ms, for a frame whose sender cannot be banned |
| One sum of the majority in place of its parts | Each backbone node would make another, and overlapping sums cannot be merged in a block |

Cells below are the full head's p50; p99 in ms. The runs on processes also have the release's other changes, so they do not show this one by itself.

| Run | Before | After |
| --- | --- | --- |
| 800 virtual nodes on those machines, 91 KiB, three slots, seeds 1 to 3 | 258; 368, 336; 438, 318; 420 | 181; 251, 246; 311, 244; 328 |
| 120 virtual nodes with a core each, 8 KiB, 16 slots, seeds 1 to 3 | 150; 173, 143; 213, 136; 210 | 158; 185, 145; 207, 132; 206 |
| 100 processes on 4 cores, 16,384 validators, six slots, one pair | 332; 589 | 263; 336 |
| About 500 processes on a cluster, steady, one run each on other hosts and histories | 217; 278 | 197; 261 |

On the cluster, the wait for the PTC fell only from 137 to 119 ms. A network of that size has few sums and hops, and its hosts were not saturated. The model was not run at 10,000 nodes.
In one run of 36 processes, half of them release 0.6.0, no check failed, and the full head took 132; 167.

**Cost.** Anyone can claim to be in the backbone, and two of a leaf's four providers follow that claim. If a fifth of the relays are faulty and all claim it, a first calculation gave 1.2% of the leaves no honest provider,
against 0.16% before. It took the four choices as independent, but they share one ranking, so a leaf always has its best-ranked peer. Of 4,001 real selections among 24 equally near peers, 7 had no honest provider.
A fifth provider made that 1, and was not kept. Faulty relays that mix their claims were not tried. Such leaves depend on announcements, about 2 s late, until they have replaced the silent providers. Without a majority, each leaf on a vote's path adds up to 250 ms.
