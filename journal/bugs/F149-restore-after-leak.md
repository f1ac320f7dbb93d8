# F149: a node that is restored after an inactivity leak reverts finality

An independent test of the core restored a node beside 34% of the stake that had been leaked. It reported finalized epoch 4 after 214.

The node awaited only what the chain of an intact third had justified. It weighed that third with its old finalized state, but after a leak a quorum needs none of it. A node with a copied or lost record now always awaits
the highest epoch that a block of its start can finalize, which also holds beside signers that falsely claim to be intact.

Tests: `copied_node_awaits_finality_that_an_inactivity_leak_has_allowed`, `signers_that_falsely_claim_to_be_intact_do_not_revert_a_copys_finality`. In the rerun on processes, a node that had reported epoch 213 stayed in `lost_finality`.

Cost: such a node is now also silent in a stall before a network's first finalization.

## The second chain

A second independent test restored all of the other stake beside the leaked node, cut off from a follower. The leaked node was still an intact third for the permit to sign, so the keys voted and finalized a second chain.

A node whose record can lack signatures now gives each intact signer the lowest weight that a leak since the finalized state can have left it, including its ejection.

Tests: `copied_node_that_has_finalized_alone_after_a_leak_does_not_vote_beside_the_leaked_stake`, `leaked_weight_is_a_close_lower_bound_of_an_absent_validators_weight`. In the reruns of a restore and of a move on processes, the node was silent until the heal, and all nodes then served one history.

Cost: a restore after a long outage of the whole network has the same inputs, and needs `keys accept-copy` if the restored and absent stake could have finalized in that time.
With 40% intact, 1,000 epochs are too few for that (`copied_node_resumes_after_an_outage_that_cannot_have_leaked_the_intact_third`).
