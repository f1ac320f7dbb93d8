# F141: moved keys surround a vote that only their former node holds

It was found by comparing the conditions of P6 with those of release 0.4.0. An independent test then had 40 of 128 validators slashed on processes. All keys move to a node that has been cut off for about an epoch, and that stays cut off for two more.
Its chain is recent and it has all stake, so the keys vote with its source. Their last votes on the former node had a higher one.

This is the remainder of [F97](F97-restored-node-surrounds-lost-votes.md): signatures of 95% of the stake say nothing about the other nodes. P6 excludes that after a restore, but not after a move.

Moved keys now need [their former node as a peer](F147-moved-keys-are-own-evidence.md), an intact third or a justified previous epoch, even with all stake. Tests: `keys_that_move_to_a_node_without_peers_await_the_source_of_the_previous_epoch`, `keys_that_move_beside_a_follower_await_their_former_node`. In the rerun on processes no validator was slashed.
Cost: if the former node stays stopped, a move of two thirds of the stake into the next epoch can need `--waive-evidence`.

## Beside an intact third

The node was current there, and the moved keys' own signatures completed all stake, which ended their wait for a source. That now also takes the confirmation of their former node. The record [stores the move](F260-accepted-copy-covers-added-keys.md), so a restart does not end the wait.
Keys that return to their node before any later finality are exempt: if they ran elsewhere meanwhile, that is the [second move](F147-moved-keys-are-own-evidence.md) that no node can detect.

Tests: `moved_keys_surround_no_vote_that_only_their_former_node_holds`, `keys_that_return_to_their_node_in_a_stall_need_no_confirmation`. On processes, release 0.5.1 had 13 of 64 validators slashed. With the fix none was, and finality resumed 74 slots after the heal.

Cost: [F261](F261-moved-keys-await-a-stopped-node.md).
