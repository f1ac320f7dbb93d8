# K6: a block is reported as the head before its fsync

An independent check of release 0.4.0 cut the power of all nodes. Afterwards 16 of 302 first heads were one block older than the last ones.

## Cause

A block only joined the log's queue. The fsync of its payload covered it, so the block of a late or withheld payload was reported for
a slot or more without being durable.

## Fix

Each new block starts an fsync of the log. `node/reports.rs` holds the snapshot and the events back until it ends. Duties, forwarding and
statuses use the chain's own head and do not wait, so a vote still waits for one fsync, that of the signing record.

At most two snapshots wait, and only the newer is replaced. With one, a disk that is slower than the blocks would never release a head.

| Option | Why not |
| --- | --- |
| Report at once, and after every restart only a head of the start slot | Not built. It costs no time in a slot, but the block that a client has seen is still lost. |
| Write with `O_SYNC` on the head thread | Not built. Votes would wait for two fsyncs. |

Votes outside blocks are still not stored, so a full head could return as empty. After a power loss it does not, because a node that has rebooted awaits a new block. After a kill of every node it can, for a slot: that is the
rule's head for the votes that remain, the block and its payload are intact, and the next block builds on the full branch.

## Cost

Clients see a block one fsync later, and up to two if the log's queue is busy. Release 0.4.0 reported it in 5 ms even if an fsync took 300 ms.
A slot has one more fsync.

## Tests

`a_block_is_reported_only_after_its_fsync_also_if_the_disk_never_catches_up`. Every test of `tests/disk_jobs.rs` now also checks that a power loss
keeps the reported block. Two of them expected a head before its fsync, and now expect it after that fsync and before the payload's or the floor's.
In the rerun, no first head was older than the last in 12 power losses of all nodes.
