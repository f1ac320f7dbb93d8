# F99: all validators are restored while the only holder of the chain is cut off

An independent test of the [detection of restores](K1-restored-majority.md) restored every validator node from slot 40. They reported finalized epoch 0 after 3, and finalized a second chain beside a follower that had the first.

Signatures of all stake were sufficient, as if no other node could hold more. For a node without an intact record, they now are only if its chain has justified the highest epoch that can have been finalized at its start.
No finalized checkpoint can conflict with that chain, and the node reports only once it has finalized that epoch. With [one epoch more](F127-copies-finalize-second-chain.md), 95% of the stake suffices: seeds 50000 and 50056 of `lost-records` had waited for good for one removed key.

Requiring only a recent block was not enough, since one stale validator builds those.

Test: `old_copies_of_nearly_all_stake_are_silent_until_they_reach_a_holder_of_the_chain`. In the rerun no node reported less than epoch 3.

Cost: if two thirds of the stake are copied or lose their records while no epoch has been justified for two epochs, the network needs `keys accept-copy`.
