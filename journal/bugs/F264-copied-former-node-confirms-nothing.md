# F264: a move stalls finality if the former node's record counts as a copy

An independent test of the fix of [F141](F141-lost-vote-on-node-without-stake.md) ran `chmod 600 keys/*` after removing 30 of 64 keys. They stayed in `source_too_low`. No release has the bug.

A copy confirmed no removal, it stayed a copy until finality, and finality needed the keys. That fix was undone, so keys need no confirmation beside an intact third.

Test: `keys_of_a_stopped_node_vote_after_a_slow_move`.
