# K6: after a power loss of all nodes, the first head is older than the last

An independent check of release 0.4.0 cut the power of all nodes. Afterwards 16 of 302 first heads were one block older than the last ones, and a full head could return as empty.

## Cause

A block is reported before its fsync, which comes with its payload, and votes outside blocks are not stored. A node awaited a new block after a start only if its restart was quick or that block would advance finality.

## Fix

Every node that has reported before now awaits a head of its start slot or later. Its validators sign meanwhile. No first head can then be older than the last one, or the same block with another status.
A block that no disk had synced is orphaned, as any unfinalized block can be.

Cost: a network that restarts as a whole reports with its first new block, one slot later than before if that slot's proposer runs. Beside a running network the head is new anyway.

Test: `first_head_is_not_older_after_every_node_has_lost_its_unsynced_last_block`.

## What failed

The first fix (7c8d43e) synced each block, and held snapshots and events back until then. It passed the reproduction, and broke two promises on a slow disk: see [F104](F104-slow-fsync-separates-heads.md). It was undone.
In the rerun, no first head was older than the last in 12 power losses of all nodes.

## Why the rest stays

An empty head that no disk has synced can still be orphaned. No promise makes an unfinalized head last, and the first head after the power loss is no older. Syncing first was built, and broke P5 on a slow disk, as above.
