# F124: a pinned boot node yields its identity to a copy

An independent test of the fix of [F83](F83-two-nodes-with-one-key.md) started a pinned boot node after a copy of its key. No node could dial it until its restart.
That fix had caused it, by deciding on the start time alone. A boot node whose pinned address leads to it now keeps the identity, and otherwise the node that was dialled does.

Test: `pinned_boot_node_keeps_its_identity_although_its_copy_started_first` in `crates/network/tests/virtual_links/connections.rs`. The rerun had one head. Cost: none.
