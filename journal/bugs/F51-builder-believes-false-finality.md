# F51: One lying server made the builder drop its payloads

An independent test of the clients found it. Beside an honest node of a BLS network, a server without keys made the builder exit with 0 with
4 of 20 lines in the chain.

**Cause.** The builder took any node's finalized block, and any block that it got for a root, unverified.

**Fix.** `builder/finality.rs` follows the chain with the light client's `Follower`, from the genesis root of the network file. A payload is
dropped only for a history record that verifies against the proven root and has a recorded bid, or for a
[proven count](F70-builder-needs-missing-records.md). A node that invents blocks gets at most four
reveals a slot; see also [F81](F81-invented-blocks-fill-uplink.md).

**Rejected.** A majority of nodes does not decide between one honest node and one liar. Unanimity stops at one dead node.

**Cost.** One bootstrap and 55 KB for each period at the start, then two small requests for each node and slot while payloads are
unfinalized. Nodes without the history from genesis, and a chain that had a whole period without finality, need `--trusted-root`. Finality
needs [over half](F80-builder-low-sync-participation.md) of the sync committee.

**Test.** `lying_server_causes_no_loss_and_no_duplicate` in `crates/cassowary/tests/api/publishing.rs`.

**Rerun** on processes: 20 of 20 lines.
