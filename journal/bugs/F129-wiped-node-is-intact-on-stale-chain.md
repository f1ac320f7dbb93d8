# F129: a node that lost its data counts as intact on a stale chain

An independent test of the [detection of restores](K1-restored-majority.md) wiped the data directory of 40% of the stake, and started it beside a stale validator and a restored node. The restored node went from finalized epoch 2 to 0. Release 0.4.0 does the same.

A data directory counted as old only while its head was over eight slots behind the recorded one. The stale validator's recent blocks ended that, although the node still lacked the chain that it had voted on.

A key is now intact only if the head's chain justifies the highest source in its record. A node with any other key needs an intact third itself. Marking the whole node failed: a power loss can take the justifying block from
every node at once, and none resumed. Only the keys that have voted since are marked, in a second presence message.

A node that had lost its data also passed for intact through its PTC votes, which name no source. With 75% of the stake those were majority votes, and 19 restored validators were slashed. For a lost record,
majority votes now suffice only on a recently justified chain.

Tests: `node_that_lost_its_data_is_no_intact_signer_on_a_stale_chain`, `majority_votes_of_a_node_that_lost_its_data_are_no_intact_evidence`, `majority_resumes_after_every_node_has_lost_the_block_that_justified_its_source`.
On processes, both cases reported epoch 0 after 2 without the fix. With it, the restored node was silent until the heal, and no validator was slashed.

Cost: if the justifying block is lost for good, a third of the stake at most is intact, and any stake is absent, its voters need `--waive-evidence`. Right after a stall, a restored node waits for the committee votes of a third.
