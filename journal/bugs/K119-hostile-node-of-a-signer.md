# K119: a signer's token and its hostile nodes

Found in the project's records and by a model's review. Open in part.

One recorded handshake lets an attacker test guesses of the token, and any 32 bytes of text were accepted. A token that is not in a random generator's form, such as a passphrase, is now refused. That is a heuristic: a token of mixed case can still be weak. A password-authenticated handshake would end the guessing, but needs a new protocol between signer and nodes. Test: `a_short_long_guessable_or_readable_token_file_is_refused`.

A hostile node still gets sync votes for any block, and can waste duties. Signing only what half of the nodes request was not built: two paused nodes would then stop the third, and each vote would wait for the second fastest node. `one_hostile_node_gets_no_sync_vote_for_a_block_that_the_others_lack` is expected to fail.
