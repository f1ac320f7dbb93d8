# K11: a running node on a slow clock is `synced` and never has the others' head

An independent test ran a node whose clock was 1.9 slots slow. It held each block until its slot, trailed by one or two slots without end, and reported `synced`.

Only a lag of over two slots was ever proven, and only from fetched blocks. A waiting block now keeps the slot of its arrival. If its import shows that a majority had signed its parent, and the parent's slot had not begun at the arrival,
the clock is over a slot slow. The node then reports no head, with the reason `clock_behind`, until [a majority signs](F102-two-slow-clocks.md) a block that arrived in its own slot. That costs no further signature check, and no minority can forge it.

The validators keep signing, since late votes still count for finality. Importing such blocks early was rejected: only the parent is proven, so the head would still trail by one slot.

Test: `running_node_reports_no_head_while_its_clock_is_over_a_slot_behind`. In the rerun the heads of synced nodes never differed. Cost: such a node answers 503 instead of an old head.
