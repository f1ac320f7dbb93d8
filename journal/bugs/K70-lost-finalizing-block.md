# K70: `stale-peers` 23183130 reverts a follower's finality

A limit, which `docs/promises.md` states. `wiped_and_rebooted_node_without_keys_equals_a_new_one` gives the node identical inputs in two runs. Without a reboot, the marker shows the wipe: `copied_or_wiped_follower_awaits_finality_whose_block_is_lost`.

## Until release 0.5.3

The simulator found it. Restored nodes with a majority had lost the block that finalized epoch 21. One peer adopted that epoch from its floor, and had no proof. Host 6, which has no validators and was restored too, then reported epoch 20.
It was put down to the checker, but a client saw finality revert.

A node with a copied record now [awaits the finality](F17-restore-after-reorg.md) that a lost block can have brought, whether or not anyone can prove it. Test: `copied_follower_awaits_finality_whose_block_is_lost`.

It stays open for a snapshot, and for a node without validators whose keys directory is empty. That node has the inputs of a new one, and with the same rule no node could join while finality stalls.
That rule was tried for such nodes: the test then passed, and so did the other readiness tests. It was not kept, for that cost.
`wiped_follower_awaits_finality_whose_block_is_lost` is expected to fail.
