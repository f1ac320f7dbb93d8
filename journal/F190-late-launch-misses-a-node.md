# F190: a late launch with all stake can leave the larger node waiting

An independent test of the fix of [F144](F144-late-launch-with-all-stake.md) found it. Release 0.4.0 launched. It is open, and no fix was tried.

A node with under a third of the stake sees all stake, and proposes in the other's start slot or while that restarts. The other then has a block that is not after its start, so it sees no launch, and no third is intact.

`late_launch_with_all_stake_survives_a_restart_of_the_larger_node` is expected to fail.
