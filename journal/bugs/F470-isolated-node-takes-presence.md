# F470: a node without peers takes its signer's presence

A signer signs one nomination and one presence in a slot, and the first request among equal chains won. After an outage of the whole network no
new block distinguishes a node without peers from the others. If it was the closest to the signer, every presence had its digest, which lacks the other nodes' nonces.
With half of the stake in that signer, five nodes waited for 160 slots, and resumed once the isolated node was stopped.

Among nodes of equal rank, the signer now prefers one in round-robin order, for up to 1/12 of a slot. A node that gets a nomination also gets the next slot's presence.
Two alternatives were rejected without a measurement. A peer count in the report does not cover two nodes that reach only each other. One presence for each node lets a stale
node get an answer for its old head.

Test: `each_of_three_equal_nodes_gets_a_nomination_and_its_presence_although_one_always_asks_first`. [F471](F471-isolated-node-with-later-head.md) is the case of unequal ranks.
