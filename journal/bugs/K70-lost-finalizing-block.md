# K70: `stale-peers` 23183130 reverts a follower's finality

Fixed. The check `wiped_node_reports_lower_finality` showed it on processes: epoch 0 after epoch 2, as `synced`. Release 0.6.0 called it a limit, because a node without a record equals a new one.

**Fix.** Such a node gets the fence's bound on finality, and no other. That replaces the rule of [F523](F523-new-node-beside-unproven-finality.md), and the simulator no longer excuses its finality.

**Cost.** None while the network finalizes, except that a start in an epoch's last two slots reports from the next epoch. In a stall a new node serves history, and waits in `fence` for `keys accept-copy`.

**Tests.** `copied_or_wiped_follower_awaits_finality_whose_block_is_lost`, `new_node_joins_at_once_while_finality_is_timely_and_in_a_stall_once_it_is_accepted`.

## Until release 0.5.3

The simulator found it. Restored nodes with a majority had lost the block that finalized epoch 21. One peer adopted that epoch from its floor, and had no proof. Host 6, which has no validators and was restored too, then reported epoch 20.
It was put down to the checker, but a client saw finality revert.

A node with a copied record now [awaits the finality](F17-restore-after-reorg.md) that a lost block can have brought, whether or not anyone can prove it. Test: `copied_follower_awaits_finality_whose_block_is_lost`.

It stays open for a snapshot, and for a node without validators whose keys directory is empty. That node has the inputs of a new one, and with the same rule no node could join while finality stalls.
That rule was tried for such nodes: the test then passed, and so did the other readiness tests. It was not kept, for that cost.
`wiped_follower_awaits_finality_whose_block_is_lost` is expected to fail.
