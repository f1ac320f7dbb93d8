# The state and the operations of chain version 2

## Problem

Light clients fix 32 state leaves and 8 body leaves, and stored history fixes every root of version 1. Version 2 must add accounts and an open registry within that, for 2,000,000
registered validators, without slowing a block.

## The body has no version

The plan was an enum of two bodies. Every producer would then have to pick the variant by slot, and a mistake would cost its proposal at the upgrade. Instead, `operations` is absent from the
encoding and the root while it is empty. Blocks without operations cost no byte and no hash, old chunks need no new layout, and the change touched no caller. The price is that the body is one of two
SSZ containers, selected by its contents.

## The domain of an operation

Signing for the upgrade of `last_valid_epoch` would keep operations valid across an upgrade. But a node that lacks that future entry would refuse a block before the upgrade, and split off early.
The domain is therefore that of the including block. Slashing evidence that names a future epoch has the same hazard, and the same rule.

## Operations without an account

A network that upgrades may have no account at all, so its validators could pay no fee to exit or to name an owner. Both happen once for each validator, which bounds the traffic and prevents replays.
They need no account, nonce or fee.

## Keys

A `KeyList` has chunks of 256 keys, and an index and a root for each full group of 8,192. Groups never change, so branches share them without a lock, and accounts, which differ between branches, use the same
type. One shared hash table would need a version for each entry. A lookup probes each group: 244 at 2,000,000 keys.

## Signatures off the import path

A block does not check proofs of possession; the epoch that registers the deposit does, and refunds a failure. One cache holds the results for proofs and for operations' signatures, and pool admission fills it.

## Measurements

`cargo run --release -p cassowary-state --example ledger_cost`, medians on a machine whose load was 45 to 80 on 32 cores:

| | 1,000,000 active of 2,000,000, 470,000 accounts; stand-in; three runs | 16,384 validators; BLS; one run |
| --- | --- | --- |
| Block without operations | 1.4 ms | 9.9 ms |
| With 30 transfers to new accounts | 2.8 to 3.0 ms | 10.2 ms |
| With 30 exits and 30 deposits | 2.9 to 3.0 ms | 10.4 ms |
| Full: 1,024 scattered exits, 64 deposits, 30 transfers | 7.1 to 9.2 ms | 10.5 ms |
| The same, if the pool has seen none of them | 7.3 to 10.8 ms | 45 ms |
| Epoch transition; the root after it | 24 to 28 ms; 28 to 30 ms | 0.6 ms; 0.4 ms |

Votes skipped the slashed flag only while the exit queue was empty, which it never is under version 2. A flag for "some slashed validator has weight" took the block without operations from
1.7 to 2.1 ms to 1.4 ms.

What is left is copying and hashing chunks: scattered exits touch nearly all 488 chunks of flags, and a changed column rehashes the roots of all its chunks. Setting the flags in the epoch transition would save
the former, but every read of a status would then search the epoch's requests. A second level of cached roots would save the latter. Neither is built.

## What the tests found

The plain SSZ container of the tests disagreed with the deposit queue: a list of 256-byte items pads with zero leaves, not with roots of zero items. The queue now hashes as a list of its 32-byte leaves.
