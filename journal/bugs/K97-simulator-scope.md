# K97: the simulator's scenarios have limits

A review listed them. They are limits of coverage, and break no promise.

| Limit | What covers the rest |
| --- | --- |
| Nodes that lose data hold under two thirds of the stake | `copies_of_all_directories_resume_with_all_stake_or_after_they_are_accepted`, `network_with_nothing_but_its_keys_resumes_only_once_they_are_accepted`, and the scenario `restart-wiped` |
| Over half of the stake has the right time | `majority_of_the_stake_signs_nothing_while_its_clock_is_ahead_of_every_peer`, `clock_lag_of_two_slots_that_every_peer_shares_repeats_no_vote` |
| No HTTP API, CPU time or memory | The devnet's scenarios |
| Four slow families are not among the default ones | `long-outage` and `isolation` have fixed seeds among the tests. `long-absence` and `stall` run only when they are named |
