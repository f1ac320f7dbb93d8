# F123: keys that are added to a directory escape the rules for a lost record

An independent test of the fix of [F97](F97-restored-node-surrounds-lost-votes.md) moved keys by the documented steps to a node that had been cut off. After two epochs they voted with that node's older source, and 72 of 125 were slashed.
They also counted as intact signers from then on, and a restored node reverted its finality on that evidence.

The wait for a lost source applied only to a copied directory. It now applies to every key without a record. In an intact directory such keys stay without one until the wait ends, so the other keys vote, and their presence stays marked.

Tests: `added_keys_await_their_lost_source_while_the_recorded_keys_vote`, `keys_that_are_added_to_a_stale_node_are_no_intact_signers`. They run 110 and 130 slots after the move, beyond the keys' first votes, and fail without the wait.

Rerun on processes, with a partition of 135 slots after the move: on the fix's parent commit, 72 validators were slashed and the restored node reported epoch 0 after 2. With the fix, none was slashed and nothing reverted.
[F147](F147-moved-keys-are-own-evidence.md) and [F141](F141-lost-vote-on-node-without-stake.md) are further cases.

Cost: that of F97, for moved keys. `--waive-evidence` lifts it.
