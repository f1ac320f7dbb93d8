# K118: two cut-off nodes stopped a signer's votes

Found in the project's records. A source counts only if half of the signer's current nodes have justified it, and a node that is cut off stays current. From the next epoch on, the one node with peers was outvoted.

Believing that node would let one hostile node lock the keys out with a false source. Instead, a current node whose head is over four slots behind another's gets the [tunnel](F471-isolated-node-with-later-head.md) for an epoch. It then verifies the blocks, and confirms the source itself.

The first version also took a paused node for one that lags. In `scenarios/signer.toml`, its tunnel then fed the next fault's cut-off node, so that the partition split no heads. Only a node that still reports now counts.

Cost: a hostile node can open the tunnels by claiming a late head. Their rate is limited, and it could already do so by claiming to wait.

Tests: `signer_votes_through_its_one_node_that_has_peers`, `a_node_whose_head_lags_gets_a_tunnel_unless_it_was_only_paused`.
