# F1000: an original took its own stall for the network's (fixed)

An independent model-run test had 96 validators slashed on processes. A node with 35% of the stake was cut off in the middle of an epoch, and stopped. Its copy voted beside the other side. The original returned an epoch later, still cut off, and surrounded those votes.

**Cause.** In a stall, an [expired marker](../evidence-age.md#when-a-marker-expires) needs no confirmation for one more epoch if the node's side has over a third of the stake, since no other side can justify without it. The other side can, with that side's votes from before the partition.

**Fix.** A stall counts only if no block has had two thirds of the sync seats since two epochs before the marker. Votes that another side can still use are then too old for the copy's fence.

Deleting the exception was rejected: with 30% on each of two nodes, a restart across an epoch boundary would fence one, and end the leak.

**Cost.** Such a restart is fenced in the first two to three epochs of a stall.

**Test.** `original_with_a_third_takes_no_stall_that_a_partition_has_just_begun_for_that_of_the_network`.
