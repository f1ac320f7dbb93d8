# F728: a signer's nodes in two regions made collectors' sums overlap

Found by `signer_in_two_regions_drops_sync_votes` and `signer_in_two_regions_disables_collection`. Without a fault, blocks lacked other validators' sync seats, and every node flooded single votes.

Collection needs one path for each vote, and the signer gave its vote to all of its nodes.

| Option | Result |
| --- | --- |
| Attached nodes flood the vote without a collector | Not built. With many signers, that is the flood which collection avoids |
| **Only the node whose request has won gets the vote. The others get it a third of a slot later, or when that node disconnects** | Chosen. They publish only what gossip has not brought. No frame changes |

A second fault turned the overlap into lost seats. A pool dropped a single vote once a sum contained it, and gossip does not repeat a vote that a node has seen. The pool now keeps replaced votes until its slot is compacted.

Cost: if the winning node pauses or is cut off at that moment, the signer's sync and PTC votes are a third of a slot late, and that slot's sums can overlap.

`devnet` and the simulator now put a signer's nodes in different regions.

Tests: `a_collected_vote_reaches_the_other_nodes_only_after_a_delay_or_a_disconnection`, `a_vote_that_a_sum_has_replaced_still_completes_a_block_after_an_overlap`.
