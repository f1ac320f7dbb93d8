# F660: A publisher with an old state directory repeats messages (a limit)

An independent check restored `--state-dir` from a backup of the same unfinished run. The publisher continued from the backup's position, published 15 of 40 lines twice, and exited with code 0.
The manual had named only a lost directory, which repeats the whole input.

**Why it stays.** A payload carries only the user's bytes, so the directory is the one record of which bids belong to an input. If a later process ran after the backup, its nonce is lost with the directory,
and its payloads equal those of another publisher with the same key, which is allowed.

**Not built.** If no process has started since the backup, an included payload with a stored nonce and no record proves the rollback. Finding one takes the record of every slot since the last save, before the first bid of
each restart. That would catch only some restores, and would make every restart depend on a node with the whole history.
