# F191: a node stayed on its fork if no peer had the blocks that it missed

An independent test of the core cut off a node with 27% of the stake for three epochs. Meanwhile the other validators moved to a joiner with `--history-slots 0`,
and their former node was retired. After the heal, both nodes reported `synced` with different heads, and no message named the cause.

**Cause.** The node can verify a block only from its parent's state. An option let a node keep no block from before its join, and nothing found the nodes that had a given slot.

## Fix

1. **The blocks exist.** Every node fetches and keeps the blocks of the trust period and of at least 2,048 epochs, and older ones belong to shares.
2. **The node finds them.** When a request for finalized blocks fails, the node searches for holders of that slot's segment, also among nodes that it is not connected to.
   A holder is then an ordinary source of forward sync, and the state transition verifies its blocks. A gap of several segments takes one search for each.
3. **Until then it reports nothing,** if the peer's chain may be the majority's. Once [the search for a start](F198-request-starts-at-finality.md) has failed, the node fetches the 96 blocks after
   the peer's checkpoint, and waits in `missing_blocks` if one of them is:

| Signed by | And later than the last majority for the node's own chain by | Why |
| --- | --- | --- |
| Over half of the node's own sync committee | An epoch | A replayed orphan must prove nothing |
| Its proposer | A period, where only the votes of over half of the stake in one epoch are a majority | The majority's chain can then have another committee. A leak needs longer than that to let under half of the stake finalize |

The validators keep signing, or a majority that is gone for good could halt the rest.

**Cost.** 96 blocks and two signature checks for each such peer, every 8 slots. The second row lets one validator suspend the reports of a peer that has seen no majority for 8,192 slots, while it stays connected.
That is a delay, and the alternative is a wrong head.

The second row first took a sync majority for a majority of the stake. A side with 45 to 50% can draw one, and then kept reporting its fork. Requiring two thirds of the seats would have let one validator
suspend reports whenever 50 to 67% of the stake is online, so the row counts committee votes exactly (`only_a_majority_of_the_stake_and_not_of_the_seats_…`).

## The limit

If every copy of a missed block is destroyed, the node waits for a recent `--checkpoint`. A block's root does not cover its signature, so a forged block and a valid one have the same descendants, and nothing that
the node receives tells them apart: `valid_missed_block_that_nobody_serves_equals_a_forged_one`.

| Option | Result |
| --- | --- |
| Start from the peer's checkpoint | Rejected, as in [K29](K29-wiped-node-without-a-state-source.md): any peer can invent one |
| Stop reporting while peers claim later finality | Rejected: one false claim would then stop any node |
| Adopt a checkpoint that the sync committee or two thirds of the stake have signed | Rejected on paper: signatures would replace the state transition, which holds whatever the stake does |
| Presence as the proof of a majority, since it needs no committee | Rejected on paper: nodes answer a request for presence only while they see too few votes, so the majority would not |
| Delete the search for a start, since holders serve the slot after finality | Rejected: a joiner that is still backfilling can be the only source (`heads_converge_beside_a_peer_that_has_only_the_missed_blocks`) |

**Tests,** in `crates/protocol/tests/readiness/history_gap.rs`: `heads_converge_beside_a_peer_that_has_only_the_later_blocks`, `missed_blocks_come_from_several_holders_that_are_no_peers`,
`node_reports_nothing_beside_a_majority_chain_with_another_sync_committee`, `claimed_finality_without_signatures_of_a_majority_silences_no_node`.
