# F471 (open): a node without peers and with a later head takes its signer's presence

As in [F470](F470-isolated-node-takes-presence.md), the whole network restarts, and one node reaches its signer but no peer. If that node has a block that the others lack,
it outranks them in every slot. The signer's stake then counts for no other node, until the isolated node gets a peer or the operator stops it. Nothing slashable is signed.

Round-robin order across unequal ranks would let a stale node get an answer for its old head. A fix could pass the missing blocks through the signer.

Test: `known_issues::a_node_with_a_later_head_gets_every_nomination` in `signer/service/tests.rs`.
