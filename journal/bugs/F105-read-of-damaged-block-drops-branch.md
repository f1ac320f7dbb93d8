# F105: a client's read of a damaged block makes a node drop its branch

An independent test of a fix for [K16](K16-full-head-with-damaged-payload.md#damaged-blocks) (07c6cff) found it. That fix started a repair when any read found an unfinalized block damaged. A node that was cut off then
dropped the block with its intact descendants, and was silent until the heal.

## Fix

The block stays in the chain, and the node asks each peer that sends a status for it. It checks the root and the signature, derives the record from the parent's state, and appends it to the log. No repair starts unless the head or
finality needs the block first. Test: `damaged_block_that_a_client_has_read_is_fetched_again_and_keeps_its_descendants`.
In the rerun, a node with 31% of the stake kept reporting while it was cut off, and the network finalized after the heal.

## Two limits of that fix

Tests confirmed both, and both are fixed.

**A damaged record header** cost the rest of its segment at the next start, and the replacement could be in that rest. Tests: `damaged_record_header_costs_only_its_record`, `replacement_behind_a_damaged_header_survives_a_restart`.

**Only the oldest damaged block was requested**, so one that no peer held hid all others. The oldest of each branch now take turns. Test: `damaged_block_that_no_peer_holds_does_not_hide_one_of_another_branch`.

## The only copy

If no other node had the block, nobody could ever verify its descendants, and the node dropped the branch. If its validators had over a third of the stake and had voted with a source on that branch, finality waited for the inactivity leak.

**An attempt** corrected one flipped bit of a block's record from its CRC-32, and the test below then passed. It was not kept: it does nothing for a lost sector, and other damage can pass for one flipped bit, so each corrected block would need its root and signature verified.

The log now has [a second copy](../authenticated-log.md) in another file, which adds an fsync to each finality. Test: `branch_survives_damage_to_a_block_that_no_peer_holds`. The loss of both copies of a block that no peer holds is the loss of the data.
