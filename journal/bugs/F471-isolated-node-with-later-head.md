# F471: A node without peers and with a later head took its signer's presence

As in [F470](F470-isolated-node-takes-presence.md), the whole network restarts, and one node reaches its signer but no peer. If that node had a block that the others lacked, or was still current,
it outranked them in every slot, so the signer's stake counted for no other node. Nothing slashable was signed.

| Option | Result |
| --- | --- |
| After 8 slots without an answer, rank all chains equally that justify the keys' sources | The first fix. An independent test showed two stalls that it left: only the isolated node justifies those sources, or that node is current |
| Rank all chains equally; or rank each node by the stake that it reaches besides the signer's | Both abandon a chain that the keys have justified, and that can have finalized more. The others would then report an older chain |
| **Forward chain requests between the signer's nodes** | Chosen. No chain is abandoned, and the first fix is deleted |

The wrong guess was that the signer cannot pass on blocks because it has no chain. It needs none. Once a node has had no answer for 8 slots, it and each other node become peers for `Service::Chain`, and the signer forwards their
opaque requests and responses. Sync then fetches and verifies as from any peer. A session receives at most 64 such messages and about 16 MiB in a slot, in equal shares from the other nodes, so a hostile one can neither fill its queue nor displace the rest.

With equal chains, the round-robin order of F470 applies. For that, presence now ranks only a node's blocks, and no longer its answer.

Finalized blocks do not pass the tunnel, since the history service serves them. If the signer has two thirds of the stake and finalizes new blocks on its isolated node while the others are down, they wait for the heal, like any minority.

On processes, the connected nodes of all three cases reported 12 slots after their start (one run each). A side effect: if the signer has a majority, its node without peers can get an answer through the tunnel. It then reports like any node that
is cut off after its answer.

**Tests.** `node_that_reaches_only_its_signer_keeps_no_other_node_waiting` in the simulator, `node_without_an_answer_gets_nominations_only_on_a_chain_as_good_as_that_of_a_current_one`,
`signer_forwards_a_bounded_number_of_messages_and_only_for_a_node_that_gets_no_answer`.

## What stays

The wait after the signer has finalized on its isolated node gives no wrong answer. The other nodes cannot go on without those blocks, since their chain lacks finality that the keys' node has reported (P2). Tunnelling the history service would shorten the wait, and was not built.
