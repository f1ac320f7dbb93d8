# F83: two nodes with one `node_key` cut each other off

An independent test of the operator's tools split a node by copying its keys directory. Heads differed in a tenth of the slots, and no node logged a cause.

## Cause

A peer keeps one connection for each identity, and a new one replaces the old. Both nodes redialled at once, without end. A copy whose
boot node was the original took that node for itself.

## Fix

One of the two takes a temporary identity, and logs why: see [peers.md](../../docs/peers.md#two-nodes-with-one-key).

- Keeping the old connection would have left the second node without peers.
- A peer's word is no proof, since any peer could then strip a boot node of the identity that others have pinned.
- Times are no proof either. After a restart on a clock that was set back, the previous process's token would look current.
- The first fix decided by the start time alone. An independent test of it started a pinned boot node after its copy, and no node could dial it any more.
  A further test did the same with a copy that also advertised the boot node's address.
  A node now ranks first only once a dial of the pinned address has reached it, and second if it advertises that address. `pinned_boot_node_keeps_its_identity_although_its_copy_started_first` tests that.
- A token first named only the process that it answered. The same test found that five copies often replaced each other in a rotation, and never noticed.
  A node now remembers the processes, and a peer the last token. `many_nodes_with_one_key_all_get_their_own_identity` tests 3 to 20 copies.

Tests: `later_of_two_nodes_with_one_key_takes_a_new_identity` and `restarted_node_and_node_that_dials_itself_keep_their_identities` in
`crates/network/tests/virtual_links/connections.rs`.

In the reruns, heads differed in 0 of 92 slots after the split (7 before), both nodes logged the cause, and in one run of a whole copy nobody was slashed.
Both cases of the pinned boot node kept one head, and five copies had five identities from the first slot in 3 of 3 runs.

Cost: one frame of 53 bytes in each direction of a connection. The frame kinds 3 and 4 are new, and older nodes ignore them.
