# F121: a damaged block that every peer holds makes a node drop its branch at a heal

An independent test of the fix of [F105](F105-read-of-damaged-block-drops-branch.md) found it; release 0.4.0 has it too. The other side's fork needed the state at the fork, whose replay met the damaged block and started a repair.
That dropped the block's descendants, which only this node held. Its validators had justified on them, so finality halted until it restarted.

## Fix

A replay for a peer's message now refuses that message, as a used-up budget does, while sync fetches the block. That request no longer waits for the peer's head. The replacement of a block is such a replay too, so of two
damaged blocks the earlier is replaced first. After 16 slots without a replacement the node repairs as before, since a peer that has archived the block no longer serves it by root.

Test: `fork_whose_state_needs_a_damaged_block_waits_for_that_block_and_drops_no_branch`. In the rerun there was no repair, and finality resumed.

## Open

If the node's own head or finality meets the damage first, it still repairs, and descendants that no peer holds return only at its next start. The repair removes them from the table, and only a start scans the log. Keeping them
stored but not held was considered and not built: leaves, children and finality all take a stored block for a held one.

Expected to fail: `descendants_that_a_repair_has_dropped_return_with_their_parent`.
