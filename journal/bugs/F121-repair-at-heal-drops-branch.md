# F121: a damaged block that every peer holds makes a node drop its branch at a heal

An independent test of the fix of [F105](F105-read-of-damaged-block-drops-branch.md) found it; release 0.4.0 has it too. The other side's fork needed the state at the fork, whose replay met the damaged block and started a repair.
That dropped the block's descendants, which only this node held. Its validators had justified on them, so finality halted until it restarted.

## Fix

A replay for a peer's message now refuses that message, as a used-up budget does, while sync fetches the block. That request no longer waits for the peer's head. The replacement of a block is such a replay too, so of two
damaged blocks the earlier is replaced first. After 16 slots without a replacement the node repairs as before, since a peer that has archived the block no longer serves it by root.

Test: `fork_whose_state_needs_a_damaged_block_waits_for_that_block_and_drops_no_branch`. In the rerun there was no repair, and finality resumed.

## Fix of the repair itself

If the node's own head or finality met the damage first, it still repaired, and removed the descendants from its table. A start did the same, so they returned only at a start after the damaged block had been fetched again.

The store now remembers the first log segment with such *dropped records*, also in a summary. The node scans from there in steps, and again whenever it stores a block that they need. It imports each record as it would a peer's.
Indexing the old records in place was rejected: a summary that was written in between starts after them, so the next start would lose them again.

Tests: `crates/protocol/src/tests/dropped_records.rs`. In the rerun on three processes, one node was cut off and a block that all held was damaged on its disk. Of the blocks that only it held, the nodes served after the heal:

| Damage | Before | After |
| --- | --- | --- |
| Body, found by a repair | 0 of 26 | 18 of 18 |
| Body, found by a start | 0 of 10 | 11 of 11 |
| Header, found by a start | 0 of 6 | 11 of 11 |

An independent test of this fix found that the segment was deleted between two scans if the start had downloaded its anchor. It now stays until its records have returned or finality has passed them.

Cost: the dropped records are verified and written a second time, and the head thread reads the record headers of those segments once for each damaged block.
