# F142: a restored node that was in contact in its start epoch reverts finality

This is now one case of a single designed wait, [the fence](../recovery.md). The node cannot tell it from a rollback, names the wait, and `keys accept-copy` ends it without a restart. Test: `node_that_is_restored_while_finality_is_late_reports_at_the_next_finalization`.

## Until release 0.5.3

It was found by reading the shortcut that [F17](F17-restore-after-reorg.md) had added. A node got finalized epoch 2 from another node's fork, and both were restored. It then reported epoch 0.

Its signatures showed contact with the others until its start epoch, and all stake had signed, so it skipped `lost_finality`. That assumed that the source of any later finality still held it. The shortcut is gone.

Test: `copied_node_awaits_finality_of_its_start_epoch_whose_other_holder_has_lost_it_too`. On processes the node reported epoch 0 after 2 without the fix, and with it was silent until it had epoch 2 again.

Cost: a node that is restored while finality is late reports at the next finalization. In the scenario `restart-wiped` that takes 80 slots.
`node_that_is_restored_while_finality_is_late_reports_at_the_next_finalization` replaces the shortcut's test.

A recorded run had two restored nodes silent for 50 and 86 slots beside running peers, which was attributed to this wait. The manual had promised about a slot without that exception. The two shorter bounds that were tried each reverted finality: this shortcut, and that of [F149](F149-restore-after-leak.md).
`node_that_is_restored_while_finality_is_late_is_soon_current` is expected to fail.
