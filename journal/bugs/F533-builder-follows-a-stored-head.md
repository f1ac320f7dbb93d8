# F533: a stored head advanced the builder's clock

A node serves its stored head even if its own clock is a slot or two before that block, as in the first slots of a test network. The builder took the block for the time ([F312](F312-slow-builder-clock.md)), and asked for
the parents of a slot that the node refused. The refusal made the node unreachable, which removed its time. The next round then succeeded, which restored it, and so on every 10 ms.

**Fix.** Only a block that a node gains during a connection shows its time. That also replaces the exception for genesis. A node can still announce a false block, so its rounds are a sixth of a slot apart on the monotonic clock.

Discarding a node's samples at a refusal was rejected by reading: one failed request would set a slow clock back, and close a slot whose bid can still win.

**Tests.** `stored_head_of_a_later_slot_does_not_advance_the_clock`, `node_that_announces_a_block_ahead_of_its_own_clock_gets_few_requests`.
