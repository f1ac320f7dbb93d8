# F343: A damaged epoch from `--checkpoint-url` was stored as finalized

An independent test of the operator's tools found it, with a proxy that changed epoch 2 to 3 or 66. The node never became current, and refused a correct `--checkpoint` as a conflict.

**Cause.** The check of [F252](F252-damaged-checkpoint-file.md) covered only files.

**Fix.** Without `--checkpoint`, a URL is asked every 10 s until its checkpoint's block implies the epoch. An exit, as for a file, would also stop a join whose source is right.

**Test.** `damaged_epoch_from_a_url_is_not_stored`.

**Rerun** on processes: the node stored nothing, and then joined with a correct `--checkpoint`.

**Cost.** If the source's checkpoint follows a whole epoch without blocks, the join waits for the next one, or needs `--checkpoint`, as the warning says.
