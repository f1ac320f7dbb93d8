# F105: a client's read of a damaged block makes a node drop its branch

An independent test of a fix for [K16](K16-full-head-with-damaged-payload.md#damaged-blocks) (07c6cff) found it. That fix started a repair when any read found an unfinalized block damaged. A node that was cut off then
dropped the block with its intact descendants, and was silent until the heal.

## Fix

The block stays in the chain, and the node asks each peer that sends a status for it. It checks the root and the signature, derives the record from the parent's state, and appends it to the log. No repair starts unless the head or
finality needs the block first. Test: `damaged_block_that_a_client_has_read_is_fetched_again_and_keeps_its_descendants`.
In the rerun, a node with 31% of the stake kept reporting while it was cut off, and the network finalized after the heal.

## Two limits of that fix

Tests confirmed both, and both are fixed.

**A damaged record header** cost the rest of its segment at the next start, and the replacement could be in that rest. The scan for [dropped records](F121-repair-at-heal-drops-branch.md#fix-of-the-repair-itself) now searches for
the next intact header. The start's own scan must not: a builder can put a record with valid checksums into a payload, and a start would trust its finality or payload. Tests: `damaged_record_header_costs_only_its_record`,
`replacement_behind_a_damaged_header_survives_a_restart`, `records_behind_a_damaged_header_are_verified`. Such an embedded header can still make the scan skip real records.

**Only the oldest damaged block was requested**, so one that no peer held hid all others. The oldest of each branch now take turns. Test: `damaged_block_that_no_peer_holds_does_not_hide_one_of_another_branch`.

## Open: the only copy

If no other node has the block, nobody can ever verify its descendants. Release 0.4.0 has this too. After the heal the heads stay apart until the node needs the block or restarts, and it then drops the branch. If
its validators have over a third of the stake and have voted with a source on that branch, they cannot vote on another without being slashable, so finality waits for the inactivity leak. No fix is possible without a second
copy, since the block's bytes are gone.

**An attempt** corrected one flipped bit of a block's record from its CRC-32, and the test below then passed. It was not kept: it does nothing for a lost sector, and other damage can pass for one flipped bit, so each corrected block would need its root and signature verified.
A second copy in another file was not built. It would add an fsync to each finality, and still share the disk.

Expected to fail: `branch_survives_damage_to_the_only_copy_of_a_block`.
