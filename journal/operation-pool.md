# The operation pool

## Problem

Anyone with an account can send operations, exits are free, and one deposit operation has up to 65 BLS signatures. The pool must be bounded, must not
delay a block, and must not let a flood keep out the exit that revokes a leaked key.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Nonce gaps | Hold them as geth does; refuse them; defer them unverified | Defer a peer's for 2 slots, and refuse a client's. A gapped operation never pays its fee, so it stays within its peer's limit of unverified bytes and is not forwarded |
| Who repeats a missed operation | The wallet; the node that accepted it; every node | Every node, once blocks pass it over. A neighbour that has an operation does not forward it again, so a repetition by the first node travels one hop. Repeating by age alone would double the traffic under a backlog |
| Where signatures are checked | On the head thread, like votes; in a job | In a job. 65 checks of about 1 ms would delay a block by more than its whole target. The verdict is `Ignore`, and the operation is published when the job ends |
| Ranking | Arrival; fee; fee, then depth in the sender's queue | The last. With fee and arrival only, 64 accounts at the lowest fee fill the pool for 128 blocks |
| Free operations | Fee 0, so last; first | First, up to half of the pool and of a block. Each must name a subject that no pooled one does, so the stake bounds them |
| Reorganizations | Keep included operations pooled until finality; read the orphans from the store; keep recent blocks' operations | The last, and orphaned and submitted operations are retained beside the pool until finality. The first needs two views of every queue, and the store drops orphans when finality comes with the reorganization |

Retained operations are retried in every slot, and not once at the reorganization: a deposit can need a transfer that is itself pooled again.

## Wrong guesses

- Gaps were refused, "since each hop forwards in the order in which it accepts". The relay reorders, and up to 90% of a series was lost ([F744](bugs/F744-accepted-operations-never-reach-a-block.md)).
- The first version banned a peer for an invalid signature unless the clock was within two epochs of an upgrade. The simulator's staking family (seeds 64 and
  107) had a node whose clock was an hour wrong ban honest peers. No local view tells which upgrade a peer is in, so a bad signature now only mutes the
  peer's operations for the slot. That bounds a forger to one check a slot.
- The lowest rank was found by a scan of all queues, "since a full pool is rare". Under a flood it is the normal case, and a refusal took 276 µs on the head thread.
  A set of the queues' last ranks made it 4 µs.

## Figures

`cargo run -p cassowary-protocol --example operation_timing`, in the optimized dev profile on a busy machine, for a full pool of 4,096 senders: an insertion takes 14 µs,
a block's selection 1 to 2 ms, and the refresh 40 to 46 ms. The refresh runs once a slot, at 8/12. Most of it is probably the lookup of accounts, which scans the
keys after the last full index of 8,192; the example is the worst case of that, and it has not been profiled.

One run of `scenarios/ledger/full-blocks.toml` (BLS, 3 nodes on 4 cores, the machine 85% busy) gave a median from block to head of 4.0 ms with empty blocks, 4.2 ms with 32
transfers and 4.0 ms with 64 deposits. Every node had verified the operations before their block. A proposer that includes 32 operations that no node has seen
costs their batch verification, which this run does not measure.
