# F169: heads stay apart once nobody holds the payloads of a finalized chain

An independent test of the core found it. A node with 75% of the stake finalized alone, delivered its blocks, and died before its payloads had arrived. The other two nodes still had different heads 150 slots after their heal.

## Cause

A node adopted the finality of an unconnected block only if the checkpoint's own block was unconnected too. The node that lacked earlier payloads adopted it. The one that had them did not, and stayed on a fork that the first had pruned.

## Fix

A node adopts the highest finality of its held blocks in both cases. Test: `finality_of_an_unconnected_block_does_not_depend_on_the_earlier_payloads`. In the rerun, the heads were equal 0.4 slots after the heal.

A late payload thus no longer releases finality. The test of that case now requires the finality, and its floor, with the block.

Cost: fork choice restarts, from about two epochs of blocks, whenever a block that advances finality arrives before its parent's payload. With 300,000 validators, that head update took 14 ms instead of 0.6 ms in one run.
