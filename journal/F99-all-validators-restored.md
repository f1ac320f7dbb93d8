# F99: all validators are restored while the only holder of the chain is cut off

An independent test of the [detection of restores](K1-restored-majority.md) restored every validator node from slot 40. They reported finalized epoch 0 after 3, and finalized a second chain beside a follower that had the first.

Signatures of all stake were sufficient, as if no other node could hold more. For a node without an intact record, they now are only if its last block is of the start epoch or the two before. No checkpoint after that block can have been finalized
by then. Such a node also reports only once it has finalized the highest epoch that was possible at its start.

Test: `old_copies_of_all_stake_are_silent_until_they_reach_a_holder_of_the_chain`. In the rerun no node reported less than epoch 3.

Cost: if two thirds of the stake are copied or lose their records during an outage of over two epochs, the network needs `keys accept-copy`.
