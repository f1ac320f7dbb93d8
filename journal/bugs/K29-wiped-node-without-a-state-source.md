# K29: a wiped node waited if no peer had a state that it trusts (fixed)

Known from [fault-testing.md](../fault-testing.md) and [network-outage.md](../network-outage.md). A node without a stored state needs
that of its checkpoint or finality floor, or all blocks from an older trusted state. F19, F55, F56 and K86 removed the cases in which peers lacked
them through a bug. What remained was a floor over 256 epochs old, among peers whose `--history-slots` all excluded the blocks from genesis.

Taking a peer's later state because its block roots contain the floor was rejected: anyone can build such a state.

## Fix

No option limits that backfill any more ([shares.md](../shares.md)). Every node has the blocks of the trust period and of at least 2,048 epochs, and a joiner
downloads the snapshot at their start. That epoch is a multiple of 128, so all nodes serve exactly the checkpoint that a joiner needs; with an unaligned
window a joiner's oldest snapshot would always be up to 128 epochs later than its peers'.

An older floor is beyond the trust period under version 2, and needs a newer `--checkpoint` by design. Under version 1 the same holds after 2,048 epochs.
For the first days after an upgrade from 0.5.3, old snapshots exist only on nodes that can replay them from an older one; a refused download moves on to the next.

Tests: `old_checkpoint_is_obtained_from_a_joiner_after_all_earlier_nodes_are_gone`, `oldest_served_checkpoint_is_rebuilt_and_an_older_one_names_the_cause`.
