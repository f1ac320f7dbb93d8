# F103: a late launch from copied keys directories waits while one node is absent

An independent test of the [detection of restores](K1-restored-majority.md) copied unused keys directories, and started 75% of the stake in slot 70. No block was proposed. Release 0.4.0 started.

This is a cost of that detection, and stays. From the third epoch on, the nodes have the inputs of nodes that are restored from backups of before the launch, cut off from a chain that has finalized.
The launch steps now say to run `keys accept-copy` after a late start, and the log's reason names that command. With it, the test's network started.

`late_launch_from_copied_directories_starts_with_a_majority` is expected to fail.
