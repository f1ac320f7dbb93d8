# Striped and sealed payloads

## Problem

In 0.3.0 a node fetched a whole payload from the first peer that sent its header. Early nodes therefore
uploaded five or more copies in a row. That was invisible on links without a rate limit. On 50 Mbit/s
uplinks, 727 KiB needed 2,735 ms to reach 100 nodes, against a bound of 206.

## Designs that were rejected on paper

| Design | Why not |
| --- | --- |
| One shared tree for each stripe, with an elected root | The way to the root adds up to one crossing of the world, 80 ms of a budget of 170. |
| Trees within regions, and a push between regions | It needs a notion of region, which real networks do not have. |
| Trees built anew in each slot by a wave behind the block | About 240 packets a node and slot, more than the median payload has. |
| One distance for each builder, with stripes divided among nearer peers | The last nodes upload nothing, so the first must upload two copies: 238 ms of transmission instead of 130. |
| Shards in QUIC datagrams | A Merkle branch is 14% of a datagram, and 6% of a 4 KiB shard. Streams also retransmit for free. |
| Unsigned parity for plain envelopes | Any relay could race a forged shard root. |

What remained is a distance-vector protocol for each builder and stripe. The bid names the builder seven
seconds before its first reveal, which is enough to build its trees.

## Tuning the trees

These figures come from a throwaway model: real `Relay`s, frames on rate-limited links in five regions, 100 nodes
at 100/50 Mbit/s with 12 near and 12 random peers, the true uplink rate, and the mean of four seeds. Each row
adds to the one before. Times are p99 in ms. "Updates" are route frames received by a node in the first and the third slot.

| Change | 91 KiB | 727 KiB | Updates |
| --- | --- | --- | --- |
| Parent by delay + 30 ms × load⁴, the parent checks the price; plain shards | 204 | 402 | 2,737; 142 |
| The accepted cost rises with time, as in Dijkstra's algorithm | 182 | 387 | 1,793; 89 |
| Price 100 ms × load² | 183 | 375 | 1,877; 98 |
| Shards leave oldest first, not round-robin among peers | 202 | 347 | 1,957; 221 |
| Delay weighs by the node's own children in the stripe | 170 | 350 | 857; 7 |
| A root offers 70% of its capacity | 167 | 330 | 935; 4 |
| Two parity stripes | 151 | 297 | 935; 5 |
| Price 50 ms × load⁴, slower and rarer offers (the defaults) | 150 | 293 | 788; 1 |

A centrally built prototype without verification had reached 142 and 287.

- **The weight was the one that mattered.** Without it, leaves and inner nodes compete as equals for the early
  uplinks, each move changes a subtree's cost, and the trees never settle. I had expected a steeper price to
  give better balance. With load¹⁰ they oscillated for ever: 2,400 updates a slot and 605 ms. Moving with a
  probability of 0.2 only slowed the oscillation.
- **The price must not be passed on** in a node's own offer. Otherwise a sibling is always dearer than the root, and nobody
  leaves an overloaded root.
- **Round-robin among peers is wrong for shards.** A child with three stripes gets each at a third of the rate.
- **Two Bloom bits for a node were too few.** All paths of a stripe share their first hops, so about 6% of the nodes
  found themselves in every path of some stripe. Four bits, and new bits for a stripe without a route, fixed it.

## Parity

| Case, p99 ms for 91; 727 KiB | Uncoded | Two parity stripes |
| --- | --- | --- |
| No loss | 180; 332 | 150; 291 |
| 0.25% loss on each link | 256; 443 | 152; 300 |
| Copies received | 1.05 | 1.19 |
| Ciphertext complete on home links with a fifth of the relays lying: first payload; fourth | 1,700; 445 | 1,271; 317 |

Parity wins even without loss, since a node need not wait for its two slowest trees. A loss near the root
takes a stripe from a whole region, so no near peer can repair it.

Both stay. A ciphertext that is sent early has three seconds, so it goes uncoded: 12% fewer bytes, no decoding,
and the library's 8 MiB table is never touched. An unsealed one has parity. A plain envelope cannot.

## Repair

The first version doubled its timeout at each stall and asked whoever offered a stripe. A lying parent offers
exactly what it withholds, so the first ciphertext among a fifth of liars took 4,107 ms. Asking such a parent
last, and doubling only after duplicates, gave 1,700.

Repairing stripes that have not started once 48 shards are held, without a timeout, took the case of a tenth
of the nodes just killed from 682 to 646 ms (unsealed, 727 KiB). With 24 shards it was 622, but healthy slots then sent four
needless queries a node. That case stays slow because a repaired stripe crosses each level of the tree only after two more round trips.

Answering each query only once, instead of once for each stripe, looked like a saving of packets. It took the
ciphertext among liars to 2,648 ms, and the packets had been route updates all along. It was reverted.

## On the real core

`simulate-network --nodes 500 --links uniform --unsealed` gave 174, 239, 327 and 498 ms for 91, 364, 727 and 1,454 KiB, about 12 ms more
than the model. The first four large payloads of a network took 609 ms instead of 327: until an uplink has carried a burst, its rate is a guess.

On processes, settled trees were not free: a node received over 100 route frames a slot. In the model, with four builders and a fifth of the
rate estimates off by up to 30% in each slot, it received 90 to 130.

| Change | Route frames a slot | Cost |
| --- | --- | --- |
| Rounds of older trees up to 1 s apart | 70 to 100 | Payloads stayed slow for three slots after a heal instead of one. Reverted. |
| Capacity follows the estimate only beyond a factor of 1.5, not 1.2 | 0 to 10 | 727 KiB on home links rose from 263 to 272 ms. Kept. The model's noise lies mostly within that factor, so real estimates may gain less. |

A later run, with another seed and only four large payloads before the measured ones, gave 176, 363, 426 and 499 ms. I did not find out whether the wider factor,
which also keeps a wrong first guess for longer, or the shorter warm-up caused that.

Building four builders' trees costs a node 1,000 frames on home links and 2,300 on uniform ones, once. A heal costs about 250 for each builder.

[route-frames.md](route-frames.md) and [stripe-repair.md](stripe-repair.md) describe what replaced those rules.

## Where an unsealed payload's time goes

For 727 KiB on uniform links, whose bound is about 203 ms:

| Stage | ms | Source |
| --- | --- | --- |
| The shortest path to the most distant region | 84 | Bound |
| The payload on the builder's uplink | 119 | Bound |
| Merkle branches (7%), packet headers (7%), and the pacer's margin (3%) | 21 | Calculated |
| Parity, which is sent last and replaces the slowest trees | Up to 17 | Calculated |
| About three further hops: their round trips, and a shard's copies to 10 or more children at each | About 80 | The remainder to 320 |
| On processes: check the root 1.4, encode 1.3, verify 0.7, decode 1.3, decrypt 1.1, hash 1.0 | 7 | One core |
| The tables of the Reed-Solomon library, at the builder's node and again at a receiver, once | 24 | One core. Now computed ahead, on another thread. |

A builder's first payload took 400 to 600 ms because its node sent at 1 Gbit/s into its own queue. With a right first guess it took 299 to 353,
and the transport now measures the uplink at the start. The estimates then lie within 92 to 98% of the rate, so the capacity's hysteresis was not a cause.

The hops are the bottleneck: uniform links have no spare capacity, so the trees cannot be flatter. Options, as the mean p99 of the frame model:

| Option | 91 KiB | 727 KiB | Cost |
| --- | --- | --- | --- |
| The defaults | 153 | 302 | |
| Shards of 2 KiB | 150 | 307 | 5 to 8% more bytes |
| A hop counts 7 ms instead of 3 | 152 | 305 | |
| Change a parent for 5 ms instead of 10 | 150 | 299 | 13% more route frames |
| A price of 90 ms at the capacity instead of 50 | 157 | 294 | 18% more route frames |
| Children that are relays or distant get a shard first (another graph) | -2 | +2 | A field in each route |
| A price of 80 and a gain of 6, on the real core, two seeds | -13; -2 | -13; -7 | 35 to 40% more route frames |
| A pacer 4% faster, on the real core | -1 | -3 | Queues |

None was kept. The best gains 3% on equal links and still misses on those seeds, whereas route frames are what overloads a host with many nodes.
On home links it raised the frames for building from 370 to 502.

With the defaults, `simulate-network --nodes 500 --unsealed --payload-kib 91,364,727,1454` gives these p99s:

| Links, seed | 91 KiB | 364 | 727 | 1,454 |
| --- | --- | --- | --- | --- |
| Target | 170 | 240 | 320 | 500 |
| `uniform`, 111 | 180 | 242 | 325 | 498 |
| `uniform`, 112 | 190 | 253 | 339 | 546 |
| `uniform`, 113 | 181 | 245 | 332 | 510 |
| `uniform-lossy`, 114; 120, whose target is 1.25 times as high | 192; 172 | 254; 245 | 343; 331 | 519; 511 |

## Known weakness

Delays and capacities are claims. A peer that claims no delay attracts its region's trees and delays one
payload until repair has run. It is then penalized, but identities are free. A sealed payload absorbs that;
an unsealed one does not.

## The rules of trees and repair

Peers tell each other their delay from the root in each stripe, their number of children and their
capacity. A node asks the peer with the least cost to be its parent:

```text
cost  = (1 + own children in the stripe) × (delay through the peer + penalty) + price
price = 50 ms × (the peer's children / its capacity)⁴, and above 33 s only 1 s more for each doubling
```

| Rule | Reason |
| --- | --- |
| Capacity is 18 children for each 50 Mbit/s of the measured uplink, up to 72. A root has 70% of that. A capacity of 0 counts as 1, with three further children. | A usual uplink sends about one copy. |
| The peer accepts only if it is still that cheap. | Simultaneous requests do not overload it. |
| A route carries a 64-bit Bloom filter of its path. | No cycle lasts. |
| A parent that does not deliver its stripe of an available payload gets a penalty of 1 s, which fades over about 100 slots. | Dead and lying relays lose their children. |
| A node changes its parent for a gain of over 10 ms. Peers hear of an offer that is 30 ms better, and only children of a worse one. | Settled trees cost no packets. |
| One frame carries the updates of all builders. Requests and answers leave at most every 100 ms, and offers every 600 ms. | A lost parent is replaced before its subtree hears of it. |
| A node may send 24 route frames a slot, save up to 48, and has 1,000 for a new builder's first slot. Without budget it sends no offers and keeps working parents. After 23 more frames it only answers. | Joins, crashes and partitions cause no storm. Repair carries payloads meanwhile. |

The builder's node sends at twice the uplink rate of its slowest peer, since relays forward at that rate and slow
downlinks would overflow. It sends at least 50 Mbit/s, and finishes within a sixth of a slot.

Behind a slow link, every stripe stalls and gets several sources. These rules keep what they send together near one copy:

| Rule | Reason |
| --- | --- |
| If shards still arrive 250 ms after the first request or duplicate, the node *cancels* those that it has, at each source of their stripe and every 40 ms. | The sources drop them from their queues. Releases before 0.5.2 ignore cancellations. |
| Requested shards leave in random order, and beyond 128 KiB for each peer within its congestion window. | Two sources rarely send one shard at the same time, and the rest can still be cancelled. |
| A parent owes no cancelled shard, unless it has delivered at most half of its shards and an eighth of what the best source has. | Slow relays lose their children, whatever capacity they claim. |
| If shards have waited 500 ms for a valid header, the node cancels their push. It requests the stripes once it has the header. | A node that is behind needs its downlink for the earlier payloads. |
