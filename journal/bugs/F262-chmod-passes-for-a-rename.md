# F262: a `chmod` of the keys directory passes for a rename

An independent test of the fix of [F202](F202-rollback-without-a-trace.md) ran `chmod 700 . keys` before each start. After an outage all nodes stayed in `intact_evidence`, also after `keys accept-copy`. No release has the bug.

A rename and a change of mode, owner or time all set only a directory's change time. The parent's time told them apart only until the parent changed too.
The detection of renames was undone.

Test: `a_record_counts_as_a_copy_after_a_restore_by_any_file_tool_and_only_then`.
