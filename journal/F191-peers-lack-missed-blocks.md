# F191: a node stays on its fork if no peer has the blocks that it missed (open)

An independent test of the core cut off a node with 27% of the stake for three epochs. Meanwhile the other validators moved to a joiner with `--history-slots 0`,
and their former node was retired. After the heal, both nodes reported `synced` with different heads, and no message named the cause.

The node can verify a block only from its parent's state, and no running node had the blocks between its finality and the joiner's checkpoint.

| Option | Result |
| --- | --- |
| Start from the peer's checkpoint | Rejected, as in [K29](K29-wiped-node-without-a-state-source.md): any peer can invent one |
| Stop reporting while peers claim later finality | Rejected: one false claim would then stop any node |
| Prove the checkpoint from votes of two thirds of the stake | Not tried. It needs a new protocol, and committees from a state that is not yet trusted |

The node now warns every 30 s, and names the two remedies: a peer with the blocks, or a recent `--checkpoint`. That is no fix.

Expected to fail: `heads_converge_beside_a_peer_that_has_only_the_later_blocks`. The warning's test is `only_lasting_refusals_of_one_slot_are_reported`.
