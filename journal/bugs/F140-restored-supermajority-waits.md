# F140: two thirds of the stake that are restored after a long outage wait for the operator

This is now one case of a single designed wait, [the fence](../recovery.md). The node cannot tell it from a rollback, names the wait, and `keys accept-copy` ends it without a restart. Test: `supermajority_resumes_from_an_old_backup_after_an_outage_only_once_it_is_accepted`.

## Until release 0.5.3

An independent test of restores found that a node with 70% of the stake, restored from a backup of three epochs before, stays in `intact_evidence` beside the intact 30%. The documentation had no step for an old backup.

The length of the outage decides, and not the age of the backup. The node resumes if the others' chain has justified the second epoch before its start (`supermajority_resumes_from_an_old_backup_after_a_short_outage`).

No rule is safe after that. The node can instead have been cut off with a follower, and have finalized alone. Its directories are then the same, and so is the view digest of the other validators' node
(`supermajority_that_has_finalized_beside_an_absent_follower_is_silent`). Resuming would surround its lost votes and finalize a second chain, which was [F99](F99-all-validators-restored.md). Only the operator knows which case holds.

It stays open, and `supermajority_resumes_from_an_old_backup_after_a_long_outage` is expected to fail. [The manual](../../docs/operating.md#when-a-node-waits) now has the steps, which
`supermajority_resumes_after_a_long_outage_once_its_copy_is_accepted` follows. On processes the node waited for 70 slots. After the steps it reported its former epoch 3, finality resumed, and no validator was slashed.

A later independent test put 75% of the keys on a node that had never run, an epoch after their removal from the first. Such a directory equals one that has lost its record, so it waited too. The steps of a move now run a new node without keys first.
