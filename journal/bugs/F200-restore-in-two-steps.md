# F200: a backup of release 0.4.0 that is restored in two steps is not detected

An independent test of the operator's tools copied `node_key`, and 3 s later the signing record. Beside a stale node, finality went from epoch 5 to 0 and 28 validators were slashed.

A record without a stamp [passed for an original](F98-copy-of-record-without-stamp.md) if it was 2 s newer than `node_key`. It must now also be 2 s newer than its own file, since a node rewrites files in place.
A validator's record of release 0.4.0 beside a later release's `last_current` is a copy too.

Tests: `a_record_counts_as_a_copy_after_a_restore_by_any_file_tool_and_only_then`, `record_of_release_0_4_0_beside_a_later_last_current_is_a_copy`. In the rerun on processes nothing reverted, and no validator was slashed.

Cost: a directory on which an earlier release has run for under 2 s counts as a copy. [F202](F202-rollback-without-a-trace.md) has the rollbacks that still leave no trace.
