# F144: a late launch from copied keys directories waits although all stake signs

Closed by [the fence](../recovery.md), which has no exception for a late launch. Test: `unused_copies_of_all_stake_keep_their_finality_while_every_holder_is_cut_off`.

## Until release 0.5.3

A rerun of earlier reproductions launched networks thousands of slots after genesis, from copies of the directories that `genesis` wrote. Since the fix of [F99](F99-all-validators-restored.md), all nodes stayed in `intact_evidence`. Release 0.4.0 launched.

A start is now a launch if all stake has signed, the node's record is complete and unused, it holds [no block](F208-restore-passes-for-launch.md) up to its start slot, and no peer claims finality.

Tests: `late_launch_from_copied_directories_starts_with_all_stake`, `unused_copies_of_all_stake_continue_the_chain_of_a_reachable_follower`, `any_earlier_block_rules_out_a_launch`. Both networks launched and finalized in the rerun on processes.

Cost: validators that are all restored from before the launch, and reach no holder of any block, have the same inputs. They start a second chain, as in release 0.4.0. Waiting in both cases was the rule before this fix, so no rule can both launch and keep that finality.
`unused_copies_of_all_stake_keep_their_finality_while_every_holder_is_cut_off` is expected to fail. With stake absent, the launch still waits: [F103](F103-late-launch.md).
