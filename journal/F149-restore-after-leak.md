# F149: a node that is restored after an inactivity leak reverts finality

An independent test of the core restored a node beside 34% of the stake that had been leaked. It reported finalized epoch 4 after 214.

The node awaited only what the chain of an intact third had justified. It weighed that third with its old finalized state, but after a leak a quorum needs none of it. A node with a copied or lost record now always awaits
the highest epoch that a block of its start can finalize, which also holds beside signers that falsely claim to be intact.

Tests: `copied_node_awaits_finality_that_an_inactivity_leak_has_allowed`, `signers_that_falsely_claim_to_be_intact_do_not_revert_a_copys_finality`. In the rerun on processes, a node that had reported epoch 213 stayed in `lost_finality`.

Cost: such a node is now also silent in a stall before a network's first finalization.

## What stays open

A second independent test restored all of the other stake beside the leaked node, cut off from a follower. With all stake in reach the keys voted, and finalized a second chain.
The nodes have the inputs of a restore after a long outage of the whole network, which must resume. Discounting the intact stake by its largest possible leak would make that case wait for `keys accept-copy`; it was not tried.

`copied_node_that_has_finalized_alone_after_a_leak_does_not_vote_beside_the_leaked_stake` is expected to fail.
