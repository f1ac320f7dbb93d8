# F150: an edited `genesis_time` or `slot_duration_ms` halts a network

A review of the code suspected it: neither the genesis root nor a signature covers these two values. Four processes with 250 ms slots showed these effects.

| Edit, in slot 128 | Effect | After it was undone |
| --- | --- | --- |
| `genesis_time` an hour earlier or later, on one node | The node is silent, and blames the system clock | It recovers |
| An hour earlier, on three nodes | They finalize epoch 456. The fourth is silent | All four are silent, and wait for the real time to reach those slots |
| A later `genesis_time`, or longer slots, on all nodes | They wait for their old slot, and blame the system clock | They recover |

No validator was slashed, and no two nodes reported conflicting heads.

## Fixed: the message

A node with other values than its peers now names both beside the system clock.

## Tried and undone: a refusal

Commit dfd875f recorded both values in the keys directory, and refused to start with others. The three edited nodes then exited, and the network recovered.
But existing fault tests change both values for a whole running network, to skip time, and release 0.4.0 allows that. A node cannot tell that change from the mistake, so the refusal was undone.

An edit on over half of the stake therefore still acts like a wrong clock that they share. That is [K31](K31-clock-drifts-ahead.md), which has the expected failure.
