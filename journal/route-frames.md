# The cost of keeping trees

## Problem

A frame costs its receiver about three wake-ups. Four builders' trees took 2,400 route frames a node to build, and 1,000 in the slot in which a
partition was noticed: the side without the root searched for it without end.

## Changes

Frames received by a node, for four builders, on the real core and virtual time. The first two columns are 100 uniform links, which
have no spare capacity and are the worst case.

| Event | Before | First version | With a floor on the budget, 120 home links |
| --- | --- | --- | --- |
| Building | 2,400 | 787 | 622 |
| A tenth dies: worst slot; sum | 251; 569 | 39; 110 | 38; 87 |
| Half of the links are cut: worst slot | 1,018 | 387 | 106 |
| Heal: worst slot | 783 | 118 | 87 |

The first version changed four things together, and I did not measure them apart: one frame for all builders, no handshake, only better offers
to peers that are not children, and a budget for offers. Nodes without a parent were exempt, which left the search for a lost root. The floor ends it.

These come from the frame model of [stripe-repair.md](stripe-repair.md), with 200 to 400 nodes. Times are the p99 for 727 KiB.

| Option | Result |
| --- | --- |
| Change a parent for 10 ms instead of 6; for 25 | Silent after 13 slots instead of over 15, at the same 297 ms; after 8, at 304 |
| Announce 30 ms instead of 15 | Silent after 9 slots, 295 ms. Kept. |
| 150 frames for a new builder; 600 | One builder: 353; 297 ms. A builder needs about 450, and four together 900, so it is now 1,000. |
| Offers every 600 ms instead of 400 | The first payload takes 315 ms instead of 340. Kept. |
| Accept any parent after 1.5 s; at once; instead of after 3 s | The first payload takes 314; 319 ms. The gradual growth was deleted. |
| Rounds of 200; 400 ms instead of 100 | The first payload takes 360; 445 ms |
| Cancellations wait for the next offers | 1% fewer frames, and duplicates. Dropped. |
| 5% of the nodes join | 16 frames in the first slot, then 6 |

Estimates of the uplink that vary by up to 70% each second keep the trees at their budget, 42 frames a slot.

## Shards of a sealed payload

A ciphertext that is sent early is in no hurry, so its shards have 16 KiB instead of 4. The median payload is then 4 or 5 frames instead of 16 to 32.

A data-centre builder sent 10 MiB at 1 Gbit/s, and queues dropped 17% of the packets. Paced by its slowest peer, the two such payloads of a run on 60 home links
lost 0.9% and 0.2%.
