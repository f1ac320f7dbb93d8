# A follower's CPU time at the production load

## Problem

Among 10,000 processes a follower took 349 ms a slot, against a target of 150. Among 455 it took 228: verification 43%, the network thread 28% and the head thread 27%, for 116 signatures and 267 rounds of the network thread.

The measurements below use 24 nodes and two builders on four cores, behind emulated links, with a million validators under BLS and slots of 12 s. Sixteen nodes have validators, and a figure is the median of seven followers.
The same binary took 240 ms beside builds and 90 on an idle machine, so only simultaneous or adjacent runs compare.

## Where it goes

**The network thread** has a flat profile: the kernel 22%, quinn 12%, the runtime 10%, maps 8%, allocation 7%, the transport 7%, the link emulation 5% and encryption 4%. Its code is cold at each wake-up, so the time follows the number of wake-ups and packets.
A trace of each round gave, for one slot:

| Round | Count | µs each |
| --- | --- | --- |
| A frame wakes the node, mostly a duplicate, and is acknowledged | 50 | 360 |
| The emulation takes such a packet from the socket, to hold it | 62 | 96 |
| Verdicts arrive, and a batch is forwarded | 18 | 500 to 900 |
| The tick | 11 | 430 to 900 |
| The deferral's timer | 20 | 165 to 700 |

Of 290 sent packets, 162 were acknowledgements.

**Verification** is near the floor of `blst`. On an idle core, a signature's decompression and subgroup check take 75 µs, its share of the random combination 50, a key 0.45 with its cache misses, a check 730, and each further message 170, or 340 if it is new.
For 116 signatures, 31,250 keys, 17 checks and their further messages, that is 51 ms. Only the number of checks can change.

**The head thread** spent about 17 ms in the checks of the block, the envelope and the PTC's votes, 7 in fork choice and 2.6 in summing a committee's stake for readiness. A burst of 20,000 exits is 20 operations, and does not show in a profile of 36 slots with 2,030,000 registered validators.

## Changes

| Change | Why |
| --- | --- |
| **Sinks.** Nodes with validators are preferred as providers of bids, aggregates, sync votes and operations. A node without validators that nobody has selected verifies them once a second, and they do not wake it | A wave of aggregates costs a relay one batch for each hop, whatever the wait. Only aggregators and proposers need that speed |
| **Delayed acknowledgements.** A flooded message of up to 8 KiB is acknowledged up to 300 ms late, with the other connections' | Another provider repairs a loss sooner than a retransmission. One frame in 1.2 slots is still acknowledged at once, so that the timeout extension has its samples |
| Sync votes, operations and late PTC votes are deferrable, except towards a seed | [An earlier attempt](wakeups.md#what-failed) had delayed the contributors' confirmations, which are seeds |
| The next slot's state is prepared on the only leaf, without a duty head | That counted and reverted a committee's votes: 4.4 ms in the profile |
| The stakes of an epoch's committees are summed together | Each reads 6 MB of cold memory: 2.6 ms a slot in the profile |
| Committees are compared only between an aggregate's first and last signer | 2.1 ms in the profile |

The last three were not timed by themselves, since each is below the noise between runs.

## Results

**The gain is 10 to 13% for a follower, far from the target's factor of two.** Dev builds of bbe4e4de and e74f2965 ran at the same time on the same four cores, with 16 nodes each, twice. The later build also has the PTC's backbone.

| ms a slot | Before | After |
| --- | --- | --- |
| Follower | 92, 83 | 83, 72 |
| Its network thread's rounds | 294, 310 | 248, 272 |
| Node with validators | 104, 94 | 100, 86 |

Alternating runs with 24 nodes, beside a varying load, hardly show it. The middle build has the backbone and none of these changes.

| | bbe4e4de | eb15e6d1 | e74f2965 |
| --- | --- | --- | --- |
| Follower, ms a slot | 100, 96, 88 | 96, 112, 94 | 100, 88 |
| Its batches with aggregates | 7.8, 7.8, 8.2 | 7.8, 8.0, 8.2 | 4.2, 5.2 |
| Node with validators, ms a slot | 116, 108, 99 | 108, 122, 102 | 128, 106 |
| Block to head, p99 ms | 104, 100, 103 | 101, 106, 95 | 110, 106 |
| Reveal to full head, p50 / p99 ms | 126 / 191, 125 / 184, 129 / 179 | 132 / 203, 132 / 203, 124 / 180 | **139 / 213, 141 / 229** |

The later full head is not explained, and the pairs of 16 nodes did not show it: 113 / 183 and 110 / 180 before, and 110 / 179 twice after. Sinks and delayed acknowledgements were not timed apart.
Releases 0.6.0 and bbe4e4de took 69 and 68 ms in one simultaneous pair of eight nodes, so the fixes between them add nothing measurable to a steady slot.

Among 500 processes, the one sampled follower was **no sink** in its first slots: it had 11 batches of aggregates. It had pulled 574 messages at the start, and a pull makes the announcer a provider for eight slots, with or without validators.
That is the likely cause, but it is not confirmed. Among 400 virtual nodes, which rarely pull, 98% of those without validators are sinks. Excluding such announcers failed `aggregates_arrive_although_most_nodes_that_claim_validators_are_silent`, and was dropped.

A network of 28 processes in which half ran 0.6.0 passed its checks. Among 80 processes, heads were equal 0.07 slots after a heal.

## What it costs

- By calculation, a node with validators sends about twice as many aggregates. A sink has an aggregate up to a second later.
- A claim of validators is free, and makes a peer a likelier provider. If a fifth of the nodes lie so, and 47% of the others have validators, liars fill about 35% of the providers' places until their silence is noticed. Announcements and the status exchange repair that, as before.
- On 1,000 virtual nodes, with the relay's other changes of that day, an aggregate took 1,009 ms at the median and 2,031 at the p99, sinks included, against 941 and 1,611. A node received 333 datagrams a slot, against 358. The block's p99 stayed at 135 ms.

## The path not taken: our own curve arithmetic

6f0f0341 computed on eight points at once with AVX-512 IFMA, in about 900 lines: the pairing, the decompression and the subgroup check of signatures, the random combinations and the sums of keys. Its tests compared each with `blst`, also on points of small order.

| µs, fastest of 200 | `blst` | Lanes |
| --- | --- | --- |
| A check of 2 pairs; of 8 | 898; 2,054 | 414; 560 |
| Validating 8 signatures | 600 | 231 |
| Combining 8 signatures; 64 | 361; 1,413 | 220; 938 |
| Adding 512 keys | 159 | 96 |

In one pair of runs, a follower took 245 ms a slot against 272. **It was reverted.** A second implementation would decide acceptance, depending on the CPU, and one rare carry bug is a forged signature or two honest heads.
`blst` can confirm only the decompression cheaply, which gains 1% of a slot. The first version was no faster than `blst`: over half of its time went to copies of 576-byte elements, until they were inlined into functions with the instructions enabled.

## What failed, and wrong guesses

- Huge pages for the heap, and for the code, gained nothing in one simultaneous pair each: 312 against 282 ms, and 332 against 242. The guess had been TLB misses under nested paging.
- `perf record -p` added 15 ms a slot in context switches. Recording by CPU does not.
- In the first version of sinks, validators selected only each other, and a message entered their set only through its publisher's seeds. A model-run review found that with 5% validator nodes, a quarter of the other nodes' bids would reach no proposer in time.
  Now a node without validators passes on at once what it gets from another such node, to up to three peers that have some.
- Delayed acknowledgements among eight nodes exposed [F930](bugs/F930-overestimated-uplinks-delay-fast-nodes.md). A node with under eight connections has no redundancy to rely on, and delays none.
- Not built: sinks that verify only the plain sum of a slot's aggregates, since they could no longer answer a pull; senders that batch for sinks; deferrable bids between relays, which would use most of a bid's 4 s.
