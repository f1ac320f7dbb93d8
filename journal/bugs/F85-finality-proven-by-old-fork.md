# F85: a lagging node never reaches the head if only an old fork proves its peers' finality

An independent test of the core found it, with honest nodes and ordinary faults. A losing branch had finalized epoch 3, the head's chain only epoch 2, and finality then stalled. Once there
were over 63 newer leaves, a returning node and a joiner did not reach the head in 400 slots.

## Cause

A node requested no payload before its peer's finalized checkpoint, because a fetched block would finalize that checkpoint and make them needless. The only such block was on the fork, which
the status no longer listed. The head's chain thus never connected.

## Fix

- A status names a block that finalizes its checkpoint, right after the head, if the head's chain does not. The pages of [F32](F32-joiner-lacks-old-forks.md) would find it too, but later.
- A node that holds no such block requests the payloads before the checkpoint. That covers a peer that has adopted its finality floor and has no proof, and a peer of release 0.4.0.

The second alone would not do, since a peer no longer serves those payloads once it has archived them. If no node has the proof and none serves the payloads, a joiner needs `--checkpoint`.

Tests: `status_names_the_old_fork_that_proves_its_finality`, `joiner_reaches_the_head_of_a_peer_that_has_no_proof_of_its_finality`.
In the rerun, the returning node had the head after 2.3 slots, and the joiner after 6.6.
