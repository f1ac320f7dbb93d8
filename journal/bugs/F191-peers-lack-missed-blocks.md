# F191: a node stays on its fork if no peer has the blocks that it missed

An independent test of the core cut off a node with 27% of the stake for three epochs. Meanwhile the other validators moved to a joiner with `--history-slots 0`,
and their former node was retired. After the heal, both nodes reported `synced` with different heads, and no message named the cause.

The node can verify a block only from its parent's state, and no running node had the blocks between its finality and the joiner's checkpoint.

## Fixed: the wrong answer

A sync aggregate needs no parent state: the node's own state has the committees of this period and the next. Once [the search for a start](F198-request-starts-at-finality.md) has failed, the node fetches the blocks after the peer's checkpoint.
If over half of the committee has signed one of them, it stops reporting, and waits in `missing_blocks`. The block must be over an epoch after the last such block that the node holds, so a replayed orphan proves nothing.
The validators keep signing, or a majority that is gone for good could halt the rest.

Tests: `node_that_cannot_obtain_the_majority_chain_reports_nothing_until_a_peer_serves_it`, `claimed_finality_without_signatures_of_a_majority_silences_no_node`, `node_with_missing_blocks_reports_again_once_it_is_only_cut_off`.

Cost: 96 blocks and one signature check for each such peer, every 8 slots. A heal that takes over two slots beside such a peer is silent until it is within an epoch of that block.

The proof fails if the two sides have different sync committees, which takes a partition of over 8,192 slots, or if the leak has let less than half of the committee finalize. The node then only warns, every 30 s.

## Open: the heads do not converge

The operator has to add a peer with the blocks, or give a recent `--checkpoint`.

| Option | Result |
| --- | --- |
| Start from the peer's checkpoint | Rejected, as in [K29](K29-wiped-node-without-a-state-source.md): any peer can invent one |
| Stop reporting while peers claim later finality | Rejected: one false claim would then stop any node |
| Prove the checkpoint with a light-client finality update | Not tried. Peers exchange none, a running node cannot replace its anchor, and 512 seats would vouch for a state that the node has not verified |

Expected to fail: `heads_converge_beside_a_peer_that_has_only_the_later_blocks`.
