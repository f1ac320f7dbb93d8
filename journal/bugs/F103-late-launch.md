# F103: a late launch from copied keys directories waits while one node is absent

This is now one case of a single designed wait, [the fence](../recovery.md). The node cannot tell it from a rollback, names the wait, and `keys accept-copy` ends it without a restart. Test: `late_installations_start_once_they_are_accepted`.

## Until release 0.5.3

An independent test of the [detection of restores](K1-restored-majority.md) copied unused keys directories, and started 75% of the stake in slot 70. No block was proposed. Release 0.4.0 started.

This is a cost of that detection, and stays. From the third epoch on, the nodes have the inputs of nodes that are restored from backups of before the launch, cut off from a chain that has finalized.
The launch steps now say to run `keys accept-copy` after a late start, and the log's reason names that command. With it, the test's network started.

`late_launch_from_copied_directories_starts_with_a_majority` is expected to fail.

No finality is possible before slot 128, so the 64 slots could grow somewhat. That would only move the limit, and was not done.

A later independent test ran `keys install` for every party in slot 100, and no node started. They have the inputs of nodes that have lost all but their secret keys, and would start a second chain before a follower redials them.
The command now names `keys accept-copy` (`late_installations_start_once_they_are_accepted`). `network_starts_after_every_party_has_installed_its_keys_late` is expected to fail.

A late `keys install` of two thirds of the stake needs the command too. Letting an intact minority confirm the launch [reverted finality](F208-restore-passes-for-launch.md), and was undone.
`majority_that_installs_its_keys_after_genesis_joins_a_late_launch` is expected to fail.
