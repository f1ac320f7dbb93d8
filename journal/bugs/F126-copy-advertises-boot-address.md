# F126: a boot node yields to a copy that advertises its address

An independent test of the fix of [F124](F124-boot-node-yields-to-copy.md) also copied `--advertise`. Both nodes then took the pin for their own, and the older won.
A node now ranks first only once its dial of the pinned address has reached itself. If neither has, the node that was dialled keeps the identity.

Test: `pinned_boot_node_keeps_its_identity_although_its_copy_started_first` in `crates/network/tests/virtual_links/connections.rs`. The rerun had one head. Cost: none.
