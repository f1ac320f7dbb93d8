# F125: four or more nodes with one key never notice each other

An independent test of the fix of [F83](F83-two-nodes-with-one-key.md) started five clones, which often replaced each other's connections without end.
A token named only the process that it answered, which a rotation never returns it to. A node now names up to 32 processes in all its tokens, and a peer keeps an identity's last token across its connections.

Test: `many_nodes_with_one_key_all_get_their_own_identity` in `crates/network/tests/virtual_links/connections.rs`. Three reruns had no shared key from the first slot. Cost: many copies that start at once take about one slot each.
