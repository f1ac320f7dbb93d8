# A large payload behind a queue that many nodes share

## Problem

In the [run of 10,000 processes](where-the-time-goes.md), two payloads of 2 MB took 7 s to be stored at the p99. The first guess was that a kill had broken the trees. The records refute it: the kill was seven slots earlier, and the
smaller payloads in between were on time. On virtual time, such a payload is stored within 135 ms at the p99 although a tenth has just been killed.

The hosts' logs show the cause. All packets of a host pass one tunnel thread, which was 68 to 81% busy at the median host in those slots, and about 90% at a tenth of them. It passes some 50,000 datagrams a second inbound
and 40,000 outbound. A node received about 4,200 further datagrams for a payload of 1,260.

## Instrument

`simulate-network --nodes 400 --payload-kib 1454 --warm-up-slots 3 --bls-delays --cpu-slowdown 5 --nodes-per-machine 40 --machine-datagram-rate 120000` gives each 40 nodes one queue of 250 ms.
It reproduces the collapse, with as many datagrams. Rows are one slot of seed 0, forked from one warm-up, unless they say otherwise. Small changes of the code move a p99 by about 100 ms.

| Variant | Stored, p50; p99 in ms | Full head, p99 | Datagrams | Duplicate shards; queries |
| --- | --- | --- | --- | --- |
| Before | 2,321; 3,468 | 4,035 | 5,756 | 65; 226 |
| No repair of stripes with a parent: the floor | 139; 414 | 1,229 | 2,778 | 5; 10 |
| Every timeout before the key is 600 ms, not 150 | 353; 1,761 | 2,137 | 3,827 | 28; 63 |
| Every timeout grows by the payload's lag behind 25 Mbit/s | 588; 1,294 | 2,122 | 3,454 | 25; 10 |
| The same, from 400 ms | 138; **2,925** | 2,925 | 2,729 | 4; 1 |
| Only a stripe with a source waits longer; with [large votes](vote-collection.md#large-votes) from here on | 213; 677 | 677 | 2,871 | 5; 8 |
| A parent gets twice the lag | 140; 603 | 603 | 2,799 | 3; 8 |
| The same, only with six parents and until the first stripe is complete | 415; 1,697 | 1,697 | 3,620 | |
| **The same, only while all sources meet a queue;** two slots, seed 0 | 177; 765 | 765 | 2,822 | |
| Seed 1 | 102; 399 | 400 | 2,697 | |

The last three rows have their own warm-ups.

## What failed

- **Longer timeouts for every state.** A stripe without a source needs several stalls to find one, so a few nodes took 3 to 7 s.
- **The lag alone.** A relay with 1 Mbit/s makes the payload lag too, and there a repair is the cure. Three tests of slow links failed, one with 17 s. This is the loop of [stripe-repair.md](stripe-repair.md) again.
- **Guessing congestion from the stripes,** by the number of parents or the first complete stripe. It lost most of the gain, and still failed one test.
- **A queue that the frames of the last 100 ms share.** Once the fast sources have finished, only the slow ones are left, and look like a shared queue.
- **A slower publisher,** over 1.5 s: 979 ms instead of 1,294. It needs the time of the reveal, which the builder's node does not know.

## Decision

Each packet already carries its send time, so a node knows how long its last packet from each peer has queued. If that is 60 ms or more for all sources of a payload, and they are at least three, the queue is this node's, and a repair would pass it too.
One honest source with a short queue refutes it. Until the key is out, a parent also gets the payload's time at 50 Mbit/s, up to 300 ms.

## What stands in the way

The queue itself. A slot with such a payload has 1,740 datagrams each way for a node, which take the model's slowest machine 2.3 s of the 2.7 before the reveal. A payload of 10 MiB would take it over 10 s, so hosts with 40 nodes cannot show
the target of 1 s. Only larger packets or fewer nodes on a host would change that.

## After a kill, and beside history

In the second run, payloads of 2 MB at the join's peak were stored after 1.1 s at the median and 5.1 s at the p99. With shared cores, `simulate-network` shows two separate causes. Cells are reveal to stored, p50; p99 in ms, of two slots with 1,100 KiB
on machines of 40 nodes and 8 cores. The model has no history traffic, so 70,000 datagrams a second stand for a machine whose two joiners take the rest.

| 320 nodes | No fault | A tenth killed |
| --- | --- | --- |
| 120,000 datagrams a second | 127; 256 | 125; **3,384** |
| 70,000 | **1,266**; 2,358 | 3,608; 8,218 |

**The p99** is [F940](bugs/F940-repair-waits-for-a-drained-queue.md): the lag outlived its queue. A transfer that has half of its shards and gets none for a while now drops its allowances.

| 240 nodes; that time | 120,000, a tenth killed | 70,000, no fault |
| --- | --- | --- |
| Before | 83; 3,949 | 1,450; 2,169 |
| 250 ms | 75; 157 | 1,065; 3,814 |
| **400 ms** | 76; 200 | 1,131; 2,130 |
| 400 ms, with 70% of the shards | 79; 587 | 1,118; 2,110 |

**The median** is the queue itself. Every node now pauses its history uploads while a payload of 512 KiB or more arrives, for at most 2 s. Old reads and checkpoint pieces wait as long. The gain is inferred from the two rates above, and not measured.

**What failed.** A node receives about 640 datagrams of under 100 bytes in such a slot, beside 910 full ones. Sending each shard in one batch, or acknowledging it only when it is complete, changed neither count, so most have another cause. It was not found.
The CPU time for each byte was not reduced.
