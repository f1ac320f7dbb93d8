# F105: a client's read of a damaged block makes a node drop its branch

An independent test of a fix for [K16](K16-full-head-with-damaged-payload.md#damaged-blocks) (07c6cff) found it. That fix started a repair when any read found an unfinalized block damaged. A node that was cut off then
dropped the block with its intact descendants, and was silent until the heal.

## Fix

The block stays in the chain, and the node asks each peer that sends a status for it. It checks the root and the signature, derives the record from the parent's state, and appends it to the log. No repair starts unless the head or
finality needs the block first. Test: `damaged_block_that_a_client_has_read_is_fetched_again_and_keeps_its_descendants`.
In the rerun, a node with 31% of the stake kept reporting while it was cut off, and the network finalized after the heal.

Two limits follow from reading the code, and were not run. A damaged record header still costs the rest of its segment at the next start, as in release 0.4.0, and the replacement can be in that rest; the node then fetches those
blocks again. And only the oldest damaged block is requested, so one that no peer has keeps later ones as they were in 0.4.0.

## Open: the only copy

If no other node has the block, nobody can ever verify its descendants. Release 0.4.0 has this too. After the heal the heads stay apart until the node needs the block or restarts, and it then drops the branch. If
its validators have over a third of the stake and have voted with a source on that branch, they cannot vote on another without being slashable, so finality waits for the inactivity leak. No fix is possible without a second
copy, since the block's bytes are gone.

Expected to fail: `branch_survives_damage_to_the_only_copy_of_a_block`.
