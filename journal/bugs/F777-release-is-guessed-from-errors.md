# F777: Peers of release 0.5.3 were told of blocks that a node lacked, and a release was guessed from errors (fixed)

A model's review found both by reading.

**Cause.** `AdvertisedHistory::Complete` came to mean all records, while 0.5.3 reads it as all blocks, which brought [F405](F405-gap-advertised-as-complete.md) back for those peers.
And any `Refusal::InvalidRequest` marked its sender as 0.5.3, which allows whole responses of up to 42 MiB.

**Fix.** The negotiated wire version decides both. Under version 1, a record says `Complete` only if its node has every block: exactly for the sender, and by its announced share for a hint.
Only there does the network turn that refusal into `RequestError::Unsupported`, which alone selects the old queries. A version in `PeerConnected` would save one refused request a connection,
but every consumer would have to store it, also across the wait for the checkpoint.

**Cost.** To 0.5.3, a hint about a node with a smaller share says `Partial`, even if that node has kept every block.

**Tests.** `peer_of_release_0_5_3_is_told_of_complete_history_only_with_all_blocks`, `only_a_refusal_under_wire_version_1_marks_a_request_as_unsupported`, `rejoined_node_advertises_complete_history_only_once_its_gap_is_closed`.
