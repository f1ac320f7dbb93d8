# Compact evidence

## Problem

With a million validators a committee has 31,250 members, and evidence lists each signer in 8 bytes. A node that saw one of two conflicting votes only in a block has no smaller aggregate,
so one double vote makes a message and a block of 250 KB ([F760](bugs/F760-slashing-evidence-delays-blocks.md)).

## Options

Only the last was built. The others' sizes are calculated.

| Option | Size | Verdict |
| --- | --- | --- |
| Pools keep the subnets' aggregates for evidence | 4 KB | A node that was cut off never had them, and an offender can choose the large aggregate |
| A new field with two bitfields over committees | 8 KB | A state has the shufflings of two epochs of one branch. Evidence from a longer partition still needs indices, so every pool, route and checker would have two forms |
| Two conflicting votes among a block's attestations slash | 4 KB | The same limits, and clients would see a slashing without its evidence |
| The block names the evidence by its hash | 32 bytes | A node that lacks it waits a round trip before it can hash and forward the block, and the gossip stays large |
| zstd in the relay's frames | About 50 KB | Frames are encoded once for peers of all releases, and each hop compresses again |
| **The message is a chunk's row, with Rice-coded indices** | 25 to 30 KB, and twice that for two whole committees | Chosen. It fits any evidence, and reuses a decoder that has one encoding for each value. No root, stored file or API changes |

## Which form travels

A compact message starts with a zero byte, which no SSZ offset of these containers does. Release 0.6.0 bans its sender, so versions 1 and 2 keep SSZ.

- A block is compact exactly if it has evidence and a [`parent_signature`](parent-signature.md). Its other form is rejected, or a relay could race an honest block with one of 250 KB. This needs no state.
- A slashing is forwarded only in the form of the head's version. The other form is pooled, and published again in the right one.

## What remains

Evidence stays large under versions 1 and 2, and in a node's first proposal after a restart if it has imported no block since. Requested blocks are SSZ.
Generated histories slash one validator with one index, so none of their figures changes.
