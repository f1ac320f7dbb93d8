# F190: a late launch with all stake can leave the larger node waiting

This is now one case of a single designed wait, [the fence](../recovery.md). The node cannot tell it from a rollback, names the wait, and `keys accept-copy` ends it without a restart. Test: `late_majority_joins_a_minority_that_has_run_since_genesis_once_accepted`.

## Until release 0.5.3

An independent test of the fix of [F144](F144-late-launch-with-all-stake.md) found it. Release 0.4.0 launched.

A node with under a third of the stake sees all stake, and proposes in the other's start slot or while that restarts. The other then had a block that was not after its start, so it saw no launch, and no third was intact.
A minority that had run since genesis had the same effect, and so had `keys install` after genesis with 75% of the stake, since an incomplete record ruled out a launch.

### Fixed: a block of the start slot

It no longer rules out a launch. A start one slot earlier would not have seen it either. Test: `late_launch_with_all_stake_starts_whenever_the_larger_node_joins`.

### What stays open

A restart during the first wait still misses the launch. Storing the slot of the first start fixed that on processes, but [reverted finality](F267-stored-start-passes-for-a-launch.md), and was undone.
`late_launch_with_all_stake_survives_a_restart_of_the_larger_node` is expected to fail.

Beside a minority that has run since genesis, the larger node has the inputs of a restored majority that reaches only a stale minority. An attempt let only a block with signatures of over half of the sync committee rule out a launch,
and accepted a lost or late record once another signer was intact. Both parts [reverted finality](F208-restore-passes-for-launch.md), and were undone.

`late_majority_joins_a_minority_that_has_run_since_genesis` is expected to fail, and `unused_copy_is_no_launch_beside_a_minority_that_was_always_cut_off` is the run in which the node must wait. The late installation is part of [F103](F103-late-launch.md).
`keys accept-copy` starts the node (`late_majority_joins_a_running_minority_once_it_is_accepted`).
