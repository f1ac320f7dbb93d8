# F683: A joiner exceeded its memory limit (fixed)

Among 10,000 nodes with 2,030,000 validators, the 500 joiners peaked at 460 MiB at the median and 500 at the p99. Two reached 521 and 522, against a limit of 507, which violates P7.

**Cause.** The peak comes in forward sync. Beside the keys and the import's states, the heap held the lookahead's own states, their shufflings, copies of committees and the states of the start. The allocator also kept freed pages between two trims. [joiner-cost](../joiner-cost.md) has the profile.

**Fix.** The lookahead works from committee weights and two shufflings, committees are borrowed, the start's states are freed, and the interval between trims adapts. A syncing node rebuilds no state for other joiners.

**Result.** One joiner with a checkpoint 64 epochs old peaks at 427 to 430 MiB, against 465 to 473 in alternating runs. Twenty joiners in a rehearsal peaked at 411 at the median and 424 at most. Among 10,000 nodes, the 500 joiners peaked at 429 at the median and 459 at most.

**Cost.** A node in forward sync refuses to rebuild a checkpoint, so a joiner asks another peer or waits. See also [F910](F910-started-holder-refuses-checkpoints.md).

**Test.** `syncing_node_archives_once_for_each_chunk_and_rebuilds_no_state_until_it_has_caught_up` covers the deferred work. No test measures the peak, since that takes a history of two million keys. A devnet's check of P7 does.
