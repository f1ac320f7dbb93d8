# F202: a return to an original directory is not detected

Closed for one path and boot by [the marker](../recovery.md), whose name depends only on the path: `return_to_the_original_directory_after_the_use_of_a_copy_is_detected_in_the_same_boot`. After a reboot the fence keeps finality. A copy that runs elsewhere is a limit: `original_whose_copy_has_run_elsewhere_equals_a_long_stop`.

## Until release 0.5.3

An independent test of the operator's tools set both directories aside with `mv`, ran the node on an accepted copy, and then moved the originals back. Cut off with a stale node, it went from finalized epoch 5 to 0.
The files were those that the node had written, so their stamps matched. A plain `cp` of an earlier release's files over existing ones, without `node_key`, passed too.

### Fixed: the partial `cp`

A node writes a file in the slot that its contents name. A record without a stamp now counts as a copy if it or `last_current` was written later.

Test: `backup_without_a_stamp_is_a_copy_whichever_files_it_overwrites`. On processes, release 0.5.1 had 10 of 64 validators slashed. With the fix the node waited in `intact_evidence`, and none was.

Cost: the first start after an upgrade from 0.4.0 or earlier finds a copy if the file system's clock was over 2 s ahead of the node's, or `genesis_time` has been lowered.
Release 0.3.0 has no `last_current`, so its record still overwrites another of that release unnoticed if it has no validator, or is under two epochs old.

### What stays open

An attempt took a directory for renamed if its change time was after the node's last write and differed from its modification time, and its parent had changed no earlier. It detected the reported rollback on processes.
It was undone, because [a `chmod` in a start script halted a network](F262-chmod-passes-for-a-rename.md). A second attempt also required that the record had been read since its last write. By design it misses every rollback with `noatime`,
and a backup of a stopped node, a `chmod` of its directory and a new file beside it set the same times as the rollback.

An original can also stay at its path while a copy runs elsewhere. Its node then has the files, times and peers of one that was backed up and stayed stopped, which must resume. The steps of a restore therefore mark the record.
`return_to_the_original_directory_after_the_use_of_a_copy_is_detected` is expected to fail.
