# F216: two sides never reconnect if each has since lost eight other peers

Found by an independent test of the core. The link between two sites failed, and then a third site with 12 nodes and the boot node was cut off. When the first link returned,
the two sites still reported different heads 60 slots later. Release 0.4.0 has the bug too.

## Cause

A node redialled only its newest 8 lost peers, and the search skips all lost peers. Eight dead peers therefore excluded up to 56 live ones for ever.

## Fix

A node below its target of peers redials every lost peer about once a slot. Any other node redials those beyond the newest 8 once in 8 slots, because its side has many nodes that do the same.

Tests: `sides_reconnect_although_each_has_since_lost_many_other_peers` and `dead_peers_cost_a_node_with_enough_peers_few_dials_and_none_is_left_out` in `crates/network/tests/peer_manager/networks.rs`.
On the rerun of the first case, heads were equal 0.3 slots after the link had returned.

Cost: 64 dead peers cost up to about 18 dials a slot instead of 10, and about 80 on a node below its target. The test of the old bound of ten was replaced by tests of these two.
