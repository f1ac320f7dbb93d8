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

The transition verifies the field like any other signature, and forward sync never treats it as [covered](covered-blocks.md). The field of a finalized block is therefore a valid signature of its parent.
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
