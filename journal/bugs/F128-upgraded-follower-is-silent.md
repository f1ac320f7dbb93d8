# F128: a follower that joined in a stall is silent after an upgrade

An independent test of the fix of [F98](F98-copy-of-record-without-stamp.md) upgraded a follower whose only record was written 1.3 s after its `node_key`. It took that for a copy, and reported nothing until finality returned.

The time of `last_current`, which release 0.4.0 writes in every slot, now counts too. A node writes a stamp with its first `last_current`, so that its own write does not hide a copy.

Test: a case of `a_record_counts_as_a_copy_after_a_restore_by_any_file_tool_and_only_then`, which fails without the fix.

Rerun on processes: a follower of release 0.4.0 had written its record 1.3 s after its `node_key`. On the fix's parent commit it stayed in `lost_finality`. With the fix it reported epoch 2, and a `cp -r` of its directory was still detected.
The fix caused [F148](F148-copy-without-last-current.md).
