# F150: an edited `genesis_time` or `slot_duration_ms` halts a network

A review of the code suspected it: neither the genesis root nor a signature covers these two values. Four processes with 250 ms slots showed these effects.

| Edit, in slot 128 | Effect | After it was undone |
| --- | --- | --- |
| `genesis_time` an hour earlier or later, on one node | The node is silent, and blames the system clock | It recovers |
| An hour earlier, on three nodes | They finalize epoch 456. The fourth is silent | All four are silent, and wait for the real time to reach those slots |
| A later `genesis_time`, or longer slots, on all nodes | They wait for their old slot, and blame the system clock | They recover |

No validator was slashed, and no two nodes reported conflicting heads.

## Fix

An edit acts like a wrong clock that a majority shares ([K31](K31-clock-drifts-ahead.md)), but a node can detect it. It records both values in `slot_times.json` in its keys directory,
and refuses to start with others once it has been current with them after genesis. Until then they may change, so a launch can be moved, and a wrong file corrected.
A directory of an earlier release gets the file at its first start.

The handshake is unchanged. A new node with wrong values needs its peers' statuses and blocks to notice that its slots are wrong. Its log now names both values beside the clock.

Test: `slot_times_may_change_only_until_the_node_has_followed_the_chain` in `crates/cassowary/tests/refusals.rs`.
In the rerun, the three nodes exited and named both values, and the network finalized again once the edit was undone.
Two nodes that were upgraded from 0.4.0 kept finalizing with two that were not.

Cost: a deliberate change for a whole network needs that file deleted on each node.
