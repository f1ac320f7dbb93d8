# K99: The devnet checker compared no first head after a restart of all nodes

A review of the checker found it.

**Cause.** A first head was compared only with those of nodes that had no outage.

**Fix.** Without such a node, it may not be an ancestor of the node's own last head. Beside running nodes, their heads remain the bound, since
the node's last head may have been orphaned meanwhile.

**Test.** `first_head_after_a_restart_of_all_nodes_may_not_precede_the_last_one` in `crates/testnet/src/checker/tests/`.
