# F148: a backup of release 0.3.0 that `cp -r` restores is not detected

An independent test of the operator's tools restored three of eight nodes from such backups. Finality went from epoch 3 to 0, and 43 of 128 validators were slashed.

The fix of [F128](F128-upgraded-follower-is-silent.md) took the time of `last_current` for a sign that a node had run. Release 0.3.0 has no such file, and opening the directory created it. The time of an empty one no longer counts.

Test: two cases of `a_record_counts_as_a_copy_after_a_restore_by_any_file_tool_and_only_then`. In the rerun on processes all three nodes detected the copy, nothing reverted, and no validator was slashed.
