# F854: a restart of the signer lost the next slot's votes

Found by an independent model-run test, in 3 or 4 of 13 restarts, also on release 0.6.0.

Requests wait for a sixth of a slot after a start. The payload arrived meanwhile, so every node's newest report outranked every request, and no node asks twice.

A node with a waiting request now ranks by the view of that request. Cost: none.

Test: `requests_that_wait_for_a_starting_signer_are_not_outranked_by_their_own_nodes`.
