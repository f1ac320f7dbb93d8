# F263: an earlier holder of moved keys stands in for their former node

An independent test of the fix of [F141](F141-lost-vote-on-node-without-stake.md) moved 42 of 64 keys, finalized with them, and moved them again across a partition. Up to 26 validators were slashed, as in release 0.5.1.

The first holder answered that the keys had left it before its finality, and that ended their wait for a source. Requiring a recent removal closed this case, but the whole attempt was undone for [F261](F261-moved-keys-await-a-stopped-node.md).
The case is now part of F141, which is open.
