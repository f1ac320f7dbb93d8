# F141: moved keys surround a vote that only their former node holds

It was found by comparing the conditions of P6 with those of release 0.4.0, and shown in a test but not on processes. All keys move to a node that has been cut off for about an epoch, and that stays cut off for two more.
Its chain is recent and it has all stake, so the keys vote with its source. Their last votes on the former node had a higher one.

This is the remainder of [F97](F97-restored-node-surrounds-lost-votes.md): signatures of 95% of the stake say nothing about the other nodes. P6 excludes that after a restore, but not after a move.

The node has the inputs of a move after the former node has stopped at the time of the cut. The keys must vote then, since no epoch is justified without them. Waiting in both cases would stall finality after
the documented move of a third of the stake, without any fault. It therefore stays open, and the steps now begin by comparing both nodes' heads.

`moved_keys_surround_no_vote_that_only_their_former_node_holds` is expected to fail.
