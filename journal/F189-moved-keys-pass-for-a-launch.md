# F189: keys that move to a cut-off standby can start a second chain

An independent test of the fix of [F144](F144-late-launch-with-all-stake.md) saw each of two cases once. Both skip the documented comparison of the nodes' heads. They are open, and no fix was tried.

A standby without a block takes added keys for a late launch, since `precedes_launch` accepts an intact directory with incomplete records. Requiring complete or recovered records there may fix it.
`keys_that_move_to_a_cut_off_standby_without_blocks_are_no_launch` is expected to fail.

`keys accept-copy` also ends the wait of keys that its record has never covered, although its documentation allows it only for a record that lacks nothing. That case has no test.
