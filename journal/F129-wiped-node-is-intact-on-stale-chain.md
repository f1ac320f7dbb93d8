# F129: a node that lost its data counts as intact on a stale chain

An independent test of the [detection of restores](K1-restored-majority.md) wiped the data directory of 40% of the stake, and started it beside a stale validator and a restored node. The restored node went from finalized epoch 2 to 0. Release 0.4.0 does the same.

A data directory counts as old only while its head is over eight slots behind the recorded one. The stale validator's recent blocks end that, although the node still lacks the chain that it voted on.
It was shown around a network's first finalization. By reading, `lost_finality` keeps the restored node silent later on.

It stays open, and no fix was tried: it was found too late for an independent test of one. The likely fix marks the node while its record's source bound exceeds the chain's justified epoch. That must not mark every node after a power loss.

`node_that_lost_its_data_is_no_intact_signer_on_a_stale_chain` is expected to fail.
