# K131, K137: tests that were weakened, or changed without a review (fixed)

A model-labelled reading of the history and of the code listed them. A reader who wrote none of them checked each.

| Test | Finding | Change |
| --- | --- | --- |
| The signer's seeds (K131) | Restored earlier: 4 and 3 seeds, with `signer_power_losses` | None |
| `late_aggregators_do_not_multiply_the_aggregates` | The delay rose from 7 to 11 s because the voters' turn had moved. At 7 s only the backup publishes: 18 aggregates in 9 slots, against 142. That case had been lost | It runs both delays |
| `relayed_votes_for_old_blocks_are_budgeted_and_repair_delivers_the_others` | The burst of 1,024 is the product's `MAX_UNUSUAL_VOTE_COUNT`, and the test demands it exactly. It is half of the 2,048 ignored aggregates that mute a peer | None |
| `reset_succeeds_although_its_sync_fails_but_not_with_the_old_file` | Weaker than the test that it replaced: it called only a helper, and so passed whatever `reset_progress` did | It calls `reset_progress` with a write that fails before or after the rename |
| The seeds of `stake-cuts` | Stricter than 240 to 242, none of which fails with only the older weights, while 330 does. 223 fails without `find_target_refusal`, and 241 does not. Without `check_justification` alone, which the comment named, none of 45 runs fails, since honest proposers leave the votes out | The comment |
| `keys_of_a_stopped_node_vote_after_a_slow_move_once_they_are_accepted` | It never checked the wait | No vote for 130 slots before the consent |
| `stale_history_permits_no_second_vote_in_the_epoch` | No key was shown to have a duty | Moved keys have duties in that epoch and sign none, while the host's own keys vote |
| `hints_of_many_keys_equal_those_of_each` | Without AVX-512 IFMA it compared a function with itself | Each hint also passes the curve equation, and the valid keys are counted |
| `votes_cover_no_block_that_is_not_their_ancestor` | Deleted with its feature (K111) | None |
