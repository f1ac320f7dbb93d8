# F261: added keys await a former node that has stopped or does not exist

An independent test of an attempt at [F141](F141-lost-vote-on-node-without-stake.md) restored `validator_keys.json` to a node that had already run without it. Its 26 of 64 keys stayed in `source_too_low`, and finality stalled. No release has the bug.

The keys had the inputs of ones that move across a partition, and no node could confirm the move. No repair is possible, so the attempt was undone.

Test: `keys_of_a_stopped_node_vote_after_a_slow_move`.
