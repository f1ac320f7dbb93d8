# F745: Operations of orphaned blocks were lost after a partition

**Found by** an independent model-run test, `orphaned_operations_are_lost_after_partition`. Of 250 transfers of one account, 95 returned.

**Cause.** The pool takes 64 operations of an account at a time, so a long series returns over several slots. Its source, the list of recent blocks, dropped the orphaned ones as soon as finality had passed their slots.

**Fix.** An orphaned block's operations join the retained ones, which stay until finality has used their own nonces.

**Cost.** Up to 2 MiB more. Beyond that, only the node that accepted an operation returns it.

**Test.** `orphaned_operations_return_although_finality_has_passed_their_blocks`.
