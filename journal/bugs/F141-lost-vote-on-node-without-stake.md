# F141: moved keys surround a vote that only their former node holds

Closed by [the fence](../recovery.md): moved keys sign nothing until the chain has justified the epoch before their start, whatever stake is in reach. Test: `moved_keys_surround_no_vote_that_only_their_former_node_holds`.

## Until release 0.5.3

It was found by comparing the conditions of P6 with those of release 0.4.0. An independent test then had 40 of 128 validators slashed on processes. All keys move to a node that has been cut off for about an epoch, and that stays cut off for two more.
Its chain is recent and it has all stake, so the keys vote with its source. Their last votes on the former node had a higher one.

This is the remainder of [F97](F97-restored-node-surrounds-lost-votes.md): signatures of 95% of the stake say nothing about the other nodes. P6 excludes that after a restore, but not after a move.

Moved keys now need [their former node as a peer](F147-moved-keys-are-own-evidence.md), an intact third or a justified previous epoch, even with all stake. Tests: `keys_that_move_to_a_node_without_peers_await_the_source_of_the_previous_epoch`, `keys_that_move_beside_a_follower_await_their_former_node`. In the rerun on processes no validator was slashed.
Cost: if the former node stays stopped, a move of two thirds of the stake into the next epoch can need `--waive-evidence`.

### What stays open

Beside an intact third, the node has the inputs of a move after the former node has stopped at the time of the cut. The keys must vote then, since no epoch is justified without them.
`moved_keys_surround_no_vote_that_only_their_former_node_holds` is expected to fail, and `keys_of_a_stopped_node_vote_after_a_slow_move` is the other run. The steps of a move begin by comparing both nodes' heads.

An attempt let the keys vote only after their former node's confirmation. On processes no validator was slashed, against 13 of 64 with release 0.5.1. It was undone, because it stalled finality in documented use:
[without a former node](F261-moved-keys-await-a-stopped-node.md), and [with a copied one](F264-copied-former-node-confirms-nothing.md). [An earlier holder](F263-earlier-holder-confirms-a-move.md) also bypassed it.
