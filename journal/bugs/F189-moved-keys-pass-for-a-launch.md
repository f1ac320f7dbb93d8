# F189: keys that move to a cut-off standby can start a second chain

An independent test of the fix of [F144](F144-late-launch-with-all-stake.md) saw each of two cases once. Both skip the documented comparison of the nodes' heads.

| Case | Cause | Fix |
| --- | --- | --- |
| The standby has no block | An intact directory with incomplete records passed for a late launch | Added keys rule out a launch |
| `keys accept-copy` runs on it after a `chown` | The command marked every key as recovered | It does so only if the record was lost, or had already covered those keys as a copy or as recovered |

Tests: `keys_that_move_to_a_cut_off_standby_without_blocks_are_no_launch`, `accepted_copy_does_not_cover_added_keys`. In both reruns on processes the standby was silent until the heal, and both nodes then served one history.

Cost: a lone node to whose directory all keys were added before a late launch needs `--waive-evidence`.
