# F711: A node that had not caught up reported `share_complete` (fixed)

An independent model-run test found it (`share_complete_before_sync`): `share_complete` with 0 of 608 slots.

**Cause.** The share was compared only with the history's own anchor, which was genesis.

**Fix.** The node must be current, and the history's anchor must have reached the finalized block of the same status.

**Cost.** It is false during the archiving of each finalized checkpoint, and on an isolated node.

**Test.** `share_is_complete_only_on_a_node_that_knows_the_finalized_chain`.
