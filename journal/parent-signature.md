# A block commits to its parent's signature

## Problem

A block's root omits its proposer's signature, so history verified a pairing for each block: 0.59 ms in a batch, against about 0.02 for its hashes. A joiner keeps the blocks of
the 2,048 epochs whose checkpoints it serves. In `scenarios/links/home-join.toml` under BLS it took 69 CPU seconds, three quarters of them for those signatures.

## Options

| Option | Verdict |
| --- | --- |
| The state accumulates the signatures, and checkpoints' field roots prove them | No container changes, but a state would depend on bytes outside the block. Only whole epochs verify, and a span's replay has no signatures |
| A hash in `graffiti` | Its 255 bits carry the nonces' digest. With half of them, a proposer could search for a collision |
| The child has the signature's root | The state cannot hold its own block's signature, so the transition could not check it. Validity would depend on what a node has stored |
| The same in the records | It would also cover envelopes, but adds 35 MB to every node, for blocks that most nodes never fetch |
| A required field | A proposer whose parent's record is damaged could not propose. Genesis and the upgrade need special cases |
| **An optional `parent_signature`, which the transition verifies** | Chosen. Headers, records, proofs and light clients do not change |

## Why it is safe

The transition verifies the field like any other signature. The field of a finalized block is therefore a valid signature of its parent.
History skips a pairing only if a block's signature has exactly those bytes, and the child hashes to a proven root.

| Case | Result |
| --- | --- |
| The last block of a piece or a chunk; a block of version 1 or 2 | One pairing, as before. The first block of version 3 covers the last one before it |
| A proposer omits the field | Its parent costs a pairing, so hostile stake can bring back only its own share of the cost |
| A node or a peer has another signature than the child | It gets a pairing, and is accepted only if it is valid. Nothing relies on a signature being unique, although it is in both schemes |

## Costs

A state remembers the root and the signature of the block that it has just verified, outside its root and its encodings. The child's check is then a comparison, and the proposer
takes the field from there. After a restart or a replay, one check is a pairing in the block's batch, and one proposal lacks the field. The process's cache of signatures would not do:
a slot's votes can evict the entry, and a batch of forward sync has not verified the parent yet.

A block grows by 96 bytes on gossip and in the chain's log. A chunk's row implies the field from the row before, so history grows by 96 bytes for 32 blocks.

A builder of release 0.6.0 cannot decode such a block, and would pay for a payload that it never reveals. From version 3 on, nodes refuse its bids by their headers.

## Measured

Two joiners on home links fetch 49,152 blocks of 300,000 validators and the last 8,192 payloads from three holders, under BLS with slots of 6 s. All eight processes share four reserved cores.
The share's bandwidth bound is 7.1 s, and omits the checkpoint. Each pair of rows ran alternately, three times, and each range has the six joiners.

| Build; chain version | A joiner's CPU s | Of those, history workers | Start to head, s | Start to the share, s |
| --- | --- | --- | --- | --- |
| One development build; 2 | 25.7 to 27.8 | 23.2 to 24.6 | 2.1 to 4.1 | 13.0 to 15.5 |
| The same; 3 | 6.5 to 7.1 | 3.5 to 3.8 | 2.3 to 4.6 | 12.0 to 14.0 |
| Release 0.6.0; 2 | 27.1 to 28.3 | 24.3 to 25.2 | 2.1 to 4.1 | 12.0 to 15.2 |
| A later release build, with the changes to joining; 3 | 5.7 to 6.9 | 3.3 to 3.8 | 6.9 to 8.4 | 16.2 to 18.7 |

The field by itself saves three quarters of the CPU time. The last build's joiners waited about one more slot for their heads, because a holder that had just started refused checkpoints. With that fixed, one run took 2.3 and 3.4 s.

**The target of 1.3 bounds is missed:** the second row takes 1.7 to 2.0. I expected the time to fall with the CPU time, but two joiners do not saturate four cores. From the head to the share takes about 9.5 s, or 1.3 bounds,
and the rest is the checkpoint. `scenarios/links/home-join.toml`, where 20 joiners saturated 32 cores, was not run again.

## What remains

In a profile of the second row, BLS arithmetic is still about half of a joiner's time. The history workers' part is the envelopes' signatures, which no root covers either: about 0.35 ms for each of 8,192 payloads, with one pairing for each builder in a batch.
A child could repeat that signature too, but payloads verify against the records, before and without their blocks.
