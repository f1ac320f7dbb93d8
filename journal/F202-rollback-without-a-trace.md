# F202: a return to an original directory is not detected

An independent test of the operator's tools set both directories aside with `mv`, ran the node on an accepted copy, and then moved the originals back. Cut off with a stale node, it went from finalized epoch 5 to 0.
The files were those that the node had written, so their stamps matched. A plain `cp` of an earlier release's files over existing ones, without `node_key`, passed too.

## Fix

| Rollback | Trace |
| --- | --- |
| The keys directory, or a parent on its file system, is renamed | Its change time is after the node's last write, and differs from its modification time. Its parent has changed no earlier, which tells a rename from a `chmod` |
| `cp` writes files without a stamp over existing ones | Their modification time is after the slot that their contents name |

Tests: `return_to_the_original_directory_after_the_use_of_a_copy_is_detected`, `a_rename_makes_a_used_directory_a_copy_until_it_is_accepted`, `backup_without_a_stamp_is_a_copy_whichever_files_it_overwrites`.
In both reruns on processes the node waited in `intact_evidence`, and no validator was slashed. With release 0.5.1, the partial `cp` had 10 slashed.

Cost: a harmless rename of a stopped node's directory counts as a copy, like a `chown`. So does the first start after an upgrade from 0.4.0 or earlier, if the file system's clock was over 2 s ahead of the node's, or `genesis_time` has been lowered.

## What stays open

An original can stay at its path while a copy runs elsewhere, even on another machine. Its node then has the same files, times and peers as one that was backed up and stayed stopped, which must resume beside a stale majority. No fix is possible.
`return_to_an_original_directory_that_was_never_moved_is_detected` is expected to fail.

Creating or removing an entry after the rename sets both times of the directory, as the documented edit of `validator_keys.json` does without a rename. Release 0.3.0 has no `last_current`, so its record overwrites another of that release
unnoticed if it has no validator, or is under two epochs old. The steps of a restore mark the record in all these cases.
