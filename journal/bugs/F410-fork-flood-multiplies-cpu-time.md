# F410: a flood of stale forks multiplied every node's CPU time

Among 57 nodes, one flooder with 3% of the stake raised each node's CPU time sevenfold. A neighbour that was short of CPU time got a payload late, and reported another head for 4.2 slots.

**Cause.** The limits on forks bounded memory and single steps, and not the sustained work. Every node imported and forwarded 22 fork blocks a slot, and fetched their leaves from each other.

**Fix.** The fork budget and muting of [flood-cost.md](../flood-cost.md). On processes, a node that shares its core with 16 busy loops, and has to fetch every payload beside the flooder, stored each within 0.7 slots.

**Tests.** `relayed_fork_blocks_slow_to_two_a_slot_and_delay_neither_the_next_block_nor_a_peers_head`, `other_leaves_are_fetched_at_the_rate_of_the_fork_budget`,
`relayed_votes_for_old_blocks_are_budgeted_and_repair_delivers_the_others`, and three in `crates/network/tests/virtual_links/gossip.rs`.
