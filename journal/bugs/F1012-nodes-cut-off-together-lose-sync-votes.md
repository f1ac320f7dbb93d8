# F1012: two nodes that are cut off together cost their signer its sync votes

Open. An independent model-run test cut off two of a signer's three nodes, which stayed each other's peer. The signer had 40% of the stake. Of 108 blocks, 35 had two thirds of the sync seats, against 81 before the fix of [K119](K119-hostile-node-of-a-signer.md).

**Cause.** A sync vote needs equal requests from half of the connected nodes. These two have a peer and see votes, so they count, but their tunnels deliver blocks too late.

| Option | Result |
| --- | --- |
| A node clears `has_recent_votes` if three of the last four blocks of other proposers arrived after their slots | Built, and dropped: 44 of 108 blocks in one run. That flag also selects the nodes that confirm a duplicate, so a node that has just healed would be outvoted for longer, which risks a slashing |
| The signer ignores nodes whose head is older | On paper: a hostile node could claim a block in any empty slot, and get a sync vote for it |
| A flag of its own for sync votes, set by blocks that arrive after the vote deadline | Not built. It changes the signer's wire format, and is the next to try |

**Test.** `two_nodes_that_are_cut_off_together_do_not_delay_a_sync_vote` is expected to fail.
