# F98: a backup of release 0.4.0 that `cp -r` restores is not detected

An independent test of the [detection of restores](K1-restored-majority.md) restored backups from before the upgrade. Finality went from epoch 3 to 0, and validators were slashed.

Such a record has no stamp, and a plain copy leaves its change time equal to its modification time. It now also counts as a copy unless it was written at least 2 s after `node_key`. A node writes that file once, at the directory's creation, and a copy writes both together.

Test: `a_record_counts_as_a_copy_after_a_restore_by_any_file_tool_and_only_then`, without stamps. In the rerun nothing reverted, and no validator was slashed. [F200](F200-restore-in-two-steps.md) has the restores that this missed.
