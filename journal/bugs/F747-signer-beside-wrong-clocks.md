# F747: two waiting nodes with wrong clocks stopped a signer

Found by `signer_stops_beside_two_wrong_clocks`. The signer required half of all connected nodes to agree with its clock, also those that were not current. An independent model-run test found the same stop beside two nodes that had missed an upgrade.

That rule had two purposes, which are now separate. A signer with a fast clock must not sign for one hostile node, so half of the nodes *with an answer* must agree with its clock. Another schedule only excludes its node. And a fence must not rest on a slow clock, which concerns only later clocks, and only until the fence's epoch has passed. For that time, one current node with a later clock stops the signer, as do most nodes without an answer. That closes the signer's part of [F480](F480-own-majority-on-a-slow-clock.md) while one honest node is current and connected.

Cost: after a reboot or a restore of the signer, a hostile node, or a majority with fast clocks, keeps it waiting as `signer_clock`.

Tests: `two_current_nodes_with_other_upgrades_do_not_stop_the_third`, `two_waiting_nodes_with_wrong_clocks_do_not_stop_the_third`, `a_restored_signer_waits_for_one_current_node_or_most_nodes_with_a_later_clock`.
