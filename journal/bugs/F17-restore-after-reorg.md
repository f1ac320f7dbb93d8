# F17: one restored node reverts finality beside healthy peers

An independent test of restores arranged that only a lighter branch had finalized epoch 2. A node that was restored then reported epoch 0, on a right clock and with all links up.

## Cause

The wait ended at the signers' head. Votes do not name their signers' finality, and the block that proves it was not on the head's chain, so it arrived later.

## Fix

Every starting node searches, for 16 slots at most, while a peer claims finality that was possible at its start and that it lacks.

That is not enough if only the restored node had the block. A node whose [record is a copy](K1-restored-majority.md) therefore reports nothing until it has finalized the highest epoch that a block
up to its start can have finalized. Its validators sign meanwhile. The same block can have given its lost votes a higher source, so they [wait for that source](F97-restored-node-surrounds-lost-votes.md).

Two shortcuts of that wait reverted finality, and are gone: [F142](F142-contact-skips-lost-finality.md) and [F149](F149-restore-after-leak.md).

Seed 1177 of `file-restore` then found that a light-client update from the time of that silence could be served, with lower finality than before the restore. Such updates are now dropped until the first report.

Tests: `starting_node_awaits_finality_that_is_proven_off_the_head_chain`, `copied_node_awaits_finality_whose_block_only_it_has_held`. In the rerun the node never reported less than epoch 2.

## Cost

A peer that claims false finality delays a start by 16 slots, and only while the network's finality is late. A restored node reports about two slots later, and not at all while finality stalls.
