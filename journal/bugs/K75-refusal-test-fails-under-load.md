# K75: The test of refusals failed under load

It failed once in a run of all tests. With 12 copies on 2 busy cores it failed in 76 of 240 runs, each time because the
data directory had changed.

**Cause.** The test was wrong. It kills the first node, at times within a commit of history. Only open stores show a
conflicting checkpoint, and opening them discards that unfinished commit, as any start does.

**Fix.** The test compares all files after the refusal of another network, then opens the stores itself, and compares
all files again after the refusal of the checkpoint.

**Test.** `second_process_other_network_and_conflicting_checkpoint_are_refused` in `crates/cassowary/tests/refusals.rs`.
It passed 240 of 240 runs with 12 copies on 2 cores.

**Cost.** None.
