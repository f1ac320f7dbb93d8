# F523: A new node ignored the finality that its signers named (fixed)

Seed 1599 of `stale-peers` found it. A node without keys was wiped and rebooted while every reachable node had lost the block that proved epoch 21. It reported epoch 20, although a signer of its answer still had 21 as its floor.

**Cause.** Presence counts if the finality that it names is an ancestor of the head. That suffices behind a fence, and a new node has none.

**Fix.** A new node counts presence only once it has finalized what that names. This narrows the [limit](../../docs/promises.md#limits) of such a node, which stays for votes and for signers that lost their floor.

**Test.** `new_node_counts_no_presence_that_names_finality_beyond_its_own`.
