# Verifying no signature twice

## Problem

Under BLS, release 0.5.3 took 12.4 ms from a block to the head on loopback, against 1.5 ms with the stand-in. It checked the proposer three
times, checked aggregates in a block that gossip had proved, verified its own votes, and summed each committee's keys twice.

## Design

| Layer | Holds | Saves |
| --- | --- | --- |
| `types/src/signature/cache.rs`, one for the process | For each recent valid signature, its point, key and message; recent message points | Repeated checks, also between the API and the head thread; decompression in sums; hashes to the curve |
| `state/src/aggregate_batch.rs`, one for a network's registries | For each recent message, its committee and verified parts | The key sum of covered signers, and the pairing if parts cover all |

An entry is a fact about points, so no caller is trusted and the caches change no verdict. A signer adds its own signature under the key that
it derives from the scalar, so a wrong secret key still fails. A separate signer fills only its own process's cache.

| Option | Verdict |
| --- | --- |
| The pools tell the state transition which aggregates they hold | Not built: each kind of vote needs its own case, and one missed aggregate loses all of the gain. |
| A committee's key by complement, also for gossip | Not built: the complement needs the full sum first. With parts, gossip's sum is the only one. The stand-in keeps the complement. |
| Prepared Miller lines | Not built: `blst` cannot share squarings between a prepared loop and another. By operation counts, one shared loop is cheaper. |
| The envelope's signature beside the fsync | Not built: the store would hold an unverified envelope, which a restart would count. |
| The envelope's signature at the end of the ciphertext | Built in d5e6166a, and removed. It is verified before the reveal, and a skippable zstd frame keeps the format. But whoever knows or guesses a payload can then reveal it, also one that its builder withholds. The figures below include it, so a reveal now costs one more check. |
| The RANDAO reveal in the proposer's check (chosen) | The head gains one check less a second pairing, and each hop loses that pairing. On paths of several hops it is about neutral. |
| Secret 64-bit coefficients from the system (chosen) | Half the multiplications of hashed 128-bit ones. A verdict depends on them with probability 2^-64, so simulations stay repeatable. |

## Each change by itself

All figures are from dev builds on an overloaded machine, where one check took 1.7 to 1.9 ms against 1.07 ms on an idle one. It has no
instruction counter. These are the fastest of 15 runs of `signature_cost`, or of 9 slots of `follower_timing`, with 300,000 validators.

| Change | Without | With |
| --- | --- | --- |
| A repeated check | 1.75 ms | 0.5 µs |
| A prepared message | 1.75 ms | 1.43 ms |
| Two messages in one check | 3.18 ms | 2.39 ms |
| Signing a prepared message, and checking the result | 0.61 + 1.43 ms | 0.45 ms |
| Adding a signature to a sum | 48 µs | 1.5 µs |
| A block's verdict to its head, by verified parts and bid | 14.1 ms | 1.1 ms |
| Rejecting 16 forged votes | 21 checks | 3 checks, 7.7 ms |

The coefficients, the shared Miller loop and the early envelope signature were not timed by themselves.

Two costs rose. A node that has missed a slot's gossip sums the committee at the import, which is in the 14.1 ms, and no longer before it. A peer
now has at most 16 gossip votes in a batch, which bounds a flood and costs the difference between the last two rows of the last table.

## On processes

Medians in ms of fe2d3ae2 and of 6dc95596's changes on a later main, in four alternating pairs: 6 nodes on 6 cores, 300,000 validators, 2 s slots.
Even with the stand-in, that machine took 3.0 to 4.3 ms to the head and 10 to 16 ms to the full head, so **these runs cannot show the targets** of 5 and 7 ms.

| Figure | Before | After |
| --- | --- | --- |
| Block to head | 21.9, 17.1, 15.9, 22.4 | 15.7, 8.0, 10.1, 9.0 |
| Reveal to full head | 103, 91, 53, 87 | 55, 21, 32, 31 |
| A follower's CPU time a slot | 152, 151, 131, 150 | 105, 84, 95, 95 |
| A validator node's | 255, 256, 222, 247 | 139, 119, 127, 129 |
| A follower's among 16 nodes, 12 s slots; one simultaneous pair | 139 | 106 |
| A follower's with 1,000,000 validators, among 7 nodes; likewise | 155 | 109 |
| A follower's with the stand-in; one pair | 41 | 41 |

The roofline of a block is one check of two messages, about 1.5 ms on an idle core, and the stand-in's 1.5 ms. `follower_timing` is there, with 2.6 + 1.1 ms
on the slow machine. A full head adds one signature and at least two checks in turn to the stand-in's time, the collector's and the receiver's.

## Aggregates at 10,000 nodes

A follower's time for 192 aggregates and 20 each of the PTC and the sync committee, which is the estimated load. The fastest and the median slot:

| Batch size | ms a slot |
| --- | --- |
| 1 | 325, 350 |
| 4 | 137, 144 |
| 16 | 81, 92 |
| 64 | 58, 60 |

The relay holds aggregates for up to 300 ms, so batches of 16 or more are likely, and aggregation then needs no redesign. Their real sizes have not been measured.

## Wrong guesses

- The first runs had a history of 299 slots. Validators then cast no committee vote before slot 320, which hid most of the cost.
- Each import in `follower_timing` still paid for one check. The cache was suspected, but the bids were self-built, and gossip never carries those.
