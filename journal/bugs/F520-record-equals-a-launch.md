# F520: A node that had reported blocks took a slow clock for a launch (fixed)

Seed 1016 of `clock-restore` found it. Before the network's first finality, a node without keys lost its data directory, rebooted on a clock before genesis, and reported genesis after slot 65.

**Cause.** Its keys directory was intact, but nothing writes the node's record between the launch and the first finality, so it equalled an unused one.

**Fix.** The record notes once that the node has had its answer after genesis. At a launch that is a disk job in slot 0, and no head waits for it. A write on the head thread broke the rule that no step of a current node uses a disk.

**Test.** `node_that_has_reported_a_block_is_no_launch_on_a_clock_before_genesis`.
