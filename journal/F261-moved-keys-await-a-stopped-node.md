# F261: keys that move in a stall wait for a former node that has stopped (open)

This is the cost of the fix of [F141](F141-lost-vote-on-node-without-stake.md). Release 0.5.1 resumes.

If the network cannot justify without the moved keys, and has not justified the epoch before their start, they vote only once their former node confirms the move. It cannot if it is stopped, is no peer, or runs a release before 0.5.1.
Their new node has the same inputs if the former one was cut off and voted with a higher source, and voting then gets the keys slashed.

The log names the remedy after 64 slots: `--peer`, or one start with `--waive-evidence` (`waiver_replaces_the_stopped_former_node_of_moved_keys`).
`keys_of_a_stopped_node_vote_after_a_slow_move` is expected to fail.
