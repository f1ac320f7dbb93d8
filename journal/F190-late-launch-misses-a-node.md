# F190: a late launch with all stake can leave the larger node waiting

An independent test of the fix of [F144](F144-late-launch-with-all-stake.md) found it. Release 0.4.0 launched.

A node with under a third of the stake sees all stake, and proposes in the other's start slot or while that restarts. The other then had a block that was not after its start, so it saw no launch, and no third was intact.
A minority that had run since genesis had the same effect, and so had `keys install` after genesis with 75% of the stake, since an incomplete record ruled out a launch.

Only a block with signatures of over half of the sync committee now rules it out: a minority justifies nothing. A lost or late record can be part of a launch once another signer is intact.

Tests: `late_launch_with_all_stake_survives_a_restart_of_the_larger_node`, `late_majority_joins_a_minority_that_has_run_since_genesis`, `majority_that_installs_its_keys_after_genesis_joins_a_late_launch`.
On processes, six of six staggered launches started, and the late installation finalized after 149 slots.

Cost: [F144](F144-late-launch-with-all-stake.md) also covers peers that hold only a minority's blocks, and a lost record beside a validator that has never seen a majority's block. A start with an unused record reads its stored blocks once.
