# F520: A node that had reported blocks took a slow clock for a launch (fixed)

Seed 1016 of `clock-restore` found it. Before the network's first finality, a node without keys lost its data directory, rebooted on a clock before genesis, and reported genesis after slot 65.

**Cause.** Its keys directory was intact, but nothing writes the node's record between the launch and the first finality, so it equalled an unused one.

**Fix.** The record notes once that the node has had its answer after genesis. At a launch that is a disk job in slot 0, and no head waits for it. A write on the head thread broke the rule that no step of a current node uses a disk.

**Test.** `node_that_has_reported_a_block_is_no_launch_on_a_clock_before_genesis`.

## A backup from before the launch (fixed in 0.7.0)

Such a backup has no note either. After a reboot on a clock before genesis it reported genesis, which release 0.6.0 called a limit. The new test showed worse: once that clock passed genesis, its keys voted again in epoch 0.

**Fix.** A launch is exempt from the answer only if the boot clock proves it. `genesis` and `keys install` leave both clocks in tmpfs, and a marker has them too. Any other launch gets its nonce signed by a majority, and still sets no fence.
The records get no marker at their creation, since a late first start would then trust a directory whose copy has run elsewhere.

**Cost.** None on the machine that created the directory. Elsewhere a node answers 503 until it has the answer, and needs over half of the stake, without which no chain could finalize or leak. If all nodes are such, the first three slots are empty.
A majority that shares the slow clock is [F480](F480-own-majority-on-a-slow-clock.md).

**Tests.** `unused_backup_on_a_clock_before_genesis_neither_reports_nor_signs`, `launch_without_markers_has_no_fence_and_finalizes_on_time`. The simulator now excuses a start without an answer only with a matching marker.
