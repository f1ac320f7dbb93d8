# F163: a node drops its own proposal while the gossip budget is used up

An independent test saw "this node's own proposal was not imported" once during a long heal. That run was not repeated, so this cause is inferred, and shown only by the test.

A proposal waits for the signing record's fsync, and imports can evict its parent's state meanwhile. Its import then drew on the regeneration budget of gossip, and a refused block is not published.

An own block now falls back on the budget for requested blocks. Test: `own_block_does_not_depend_on_the_regeneration_budget_of_gossip`.
