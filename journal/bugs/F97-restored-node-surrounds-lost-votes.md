# F97: a node that is restored from files surrounds its lost votes

This is now one case of a single designed wait, [the fence](../recovery.md). The node cannot tell it from a rollback, names the wait, and `keys accept-copy` ends it without a restart. Test: `copied_node_votes_in_a_stall_only_once_it_is_accepted`.

## Until release 0.5.3

An independent test of the [detection of restores](K1-restored-majority.md) restored a node beside 35% of the stake that had been cut off before an epoch was justified. After two epochs it voted with the older source, and 72 of its 125 validators were slashed.

An intact third has voted for every justified checkpoint, but need not hold the block that justifies it. The wait for that source expired after two epochs, and did not apply to a node with over a third of the stake.

The wait no longer expires, and applies to every node with a copied or lost record. It ends when the chain justifies the epoch before the start, which bounds every lost source, or when the node holds the chains of all stake.
The node keeps counting signers, and asks for presence every eighth slot. It also withholds its PTC votes, because a majority of those would make peers ignore that request.

Test: `copied_node_does_not_vote_while_absent_stake_can_hold_its_lost_source`. In the reruns, with a copy and with the keys alone, no validator was slashed.

In seed 50151 of `file-restore`, one removed key then kept half of the stake from voting for good. After 64 slots, 95% of the stake therefore suffices. Absent nodes below that share, like those without validators, can still hold a lost vote.

Cost: if finality stalls and over 5% of the stake is absent, such a node does not vote until the others justify an epoch or the operator runs `keys accept-copy`. Its inputs are those of the slashed node.
`copied_node_votes_in_a_stall_while_a_tenth_of_the_stake_is_absent` is expected to fail.
