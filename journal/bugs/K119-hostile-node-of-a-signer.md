# K119: a signer's token and its hostile nodes

Found in the project's records and by a model's review.

One recorded handshake lets an attacker test guesses of the token, and any 32 bytes of text were accepted. A token that is not in a random generator's form, such as a passphrase, is now refused. That is a heuristic: a token of mixed case can still be weak. A password-authenticated handshake would end the guessing, but needs a new protocol between signer and nodes. Test: `a_short_long_guessable_or_readable_token_file_is_refused`.

A hostile node also got sync votes for any block, by asking first. Light clients believe those without the block, and they are not slashable.

**Fix.** A sync vote is signed once half of the current nodes have sent an equal request. A node that is isolated or has no peers says so, and does not count; a hostile node can thus exclude only itself. Without that, two such nodes left 23 of 108 blocks with two thirds of the seats in an independent model-run test, against 80.
Tests: `two_nodes_that_are_cut_off_neither_delay_nor_choose_a_sync_vote`, `one_hostile_node_gets_no_sync_vote_for_a_block_that_the_others_lack`.

**Cost.** Of three nodes, the vote waits for the second. If two are paused it is up to two slots late. Two that are cut off together, beside a quarter of the stake, get it for their own head, or lose it ([F1012](F1012-nodes-cut-off-together-lose-sync-votes.md)). While the honest nodes do not count, a hostile one decides alone ([F1011](F1011-hostile-node-beside-cut-off-nodes.md)).

**The limit.** A hostile node can still ask first for a block, a committee vote or a PTC vote, none of which is then slashable. Honest nodes build different blocks, and one that alone has peers equals a hostile one. Waiting for a second node would break the promise that a signer works while any node does.
With one shared token, the signer cannot tell one node from several, which is why the manual gives each its own.
