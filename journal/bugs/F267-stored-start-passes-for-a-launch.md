# F267: a copy that was started before a late launch later finalizes a second chain

An independent test of an attempt at [F190](F190-late-launch-misses-a-node.md) started a standby copy once before the launch. Its original then finalized epoch 5. Beside a stale minority, the standby reported epoch 0 and finalized its own chain.
One start on a slow clock had the same effect. Release 0.5.1 waits in both cases.

The copy stored its first start slot, and ignored all later blocks. That assumed that the original never runs after that slot. The attempt was undone.

Test: `backup_from_an_interrupted_launch_is_no_launch_beside_a_stale_minority`.
