# F168: `/eth/v2/debug/fork_choice` gives a false parent and finality for the finalized block

An independent test of the clients found it. After a restart, the finalized block had the zero root as its parent, and itself as its finalized checkpoint.

Fork choice has these placeholders in its anchor, and the dump passed them on. The chain now replaces them with the block's own values.

Test: `dump_has_the_real_parent_and_checkpoints_of_the_finalized_block_after_a_restart`. In the rerun, a restarted node and a running one gave the same fields.
