# F723: One key with an owner made `set-owner` fail for its whole directory

**Found by** an independent model-run test, `set_owner_fails_for_all_keys_if_one_is_owned`. Another, `lying_node_shrinks_set_owner`, got exit code 0 for one of four keys through a node that gave all the same index.

**Cause.** One operation named all keys, with the indices that the node claimed, and a rerun took any refusal for a sign of inclusion.

**Fix.** `set-owner` signs for the keys that have no owner in the node's head, and ends only with a proven finalized owner for every key. It fails afterwards if one is another account. Other commands print a refusal at once, and fail when finality has passed it.

**Cost.** Two requests for each key, and one more every 16 slots.

**Test.** `key_with_another_owner_does_not_keep_the_others_from_getting_theirs`, `node_cannot_make_set_owner_pass_over_a_key`.
