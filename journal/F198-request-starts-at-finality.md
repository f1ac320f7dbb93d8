# F198: a node does not catch up from a peer that has only the blocks it lacks (open)

An independent test of the history fixes restarted a follower whose only peer had every block after the follower's head, but not those after its finalized block. It was still catching up after 300 slots. Release 0.5.0 has the bug too.

`offer_finalized_blocks` starts after the finalized block, and a refusal never leads to a request from the node's head. No fix was tried.

Expected to fail: `heads_converge_beside_a_peer_that_has_only_the_missed_blocks`.
