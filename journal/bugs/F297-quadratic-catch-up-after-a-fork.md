# F297: a node that leaves a long fork catches up in quadratic time

An independent test of the core healed followers after 9,000 and 18,000 slots on a minority's fork. After a restart they needed 11 and 53 s of CPU time, and 1.5 and 3.6 s without a fork. Release 0.4.0 has this too.

**Cause.** A pruned fork that was in the table's runs leaves tombstones beyond the newest block. Each import searched for later blocks, and visited all of them.

**Fix.** An iteration that finds only tombstones at either end of a column records how far they reach, and later ones skip them. An insertion widens those bounds, which are only in memory.

**Tests.** `tombstones_at_the_end_of_a_column_are_visited_once`, `tombstones_at_the_start_of_a_column_are_visited_once`, `unbounded_iterations_see_every_key_after_removals_insertions_and_a_revert`.
In the rerun with 9,000 slots, the restarted node needed 4.1 s of CPU time, and the one without a fork 3.5 s. Before the fix, they needed 11.5 and 3.2 s.
