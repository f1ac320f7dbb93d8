# F208: a restored majority beside a stale minority passes for a late launch

An independent test of the fix of [F190](F190-late-launch-misses-a-node.md) found it. Release 0.5.0 waits.

A node with 52 of 64 validators finalized epoch 3, and was restored from `validator_keys.json` alone. It reached only the other validators, which had been cut off since genesis. It reported finalized epoch 0, and finalized their chain.

That fix accepted a lost record as part of a launch once any signer was intact, and ignored blocks that no majority had signed. The second part alone has the same effect on a copy of the keys directory from before the launch.
Both are undone: a key without a record, or any block up to the start slot, rules out a launch.

Tests: `lost_record_is_no_launch_beside_a_minority_that_was_always_cut_off`, `unused_copy_is_no_launch_beside_a_minority_that_was_always_cut_off`.
In the rerun on processes, the node waited for 240 slots, and reported finalized epoch 3 after the heal.

Cost: F190 is open again, and a late `keys install` of most of the stake needs `keys accept-copy` ([F103](F103-late-launch.md)), both as in release 0.5.0.
