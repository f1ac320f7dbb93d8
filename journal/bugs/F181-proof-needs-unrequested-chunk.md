# F181: during backfill, a verified slot got 503 against an older checkpoint

An independent test of the clients found it. Five of five light clients timed out on a joiner that listed their slots as verified.

A proof through an older checkpoint's `block_roots` needs other chunks: that of the checkpoint, and those of its oldest roots. The API prioritized only the requested slot, so those waited for their turn.

The error now names the missing slot, and the API prioritizes it. A first version searched for an unknown `trusted_root` forward from the requested slot, and an independent test showed that this took hundreds of retries.
The anchor's `block_roots` now give its slot. For an older root, the node asks peers for the header, whose hash proves the slot. A request for a bootstrap does the same.
Peers before 0.5.1 refuse that query, so each retry also searches one chunk further from both ends.

Tests: `request_for_a_verified_slot_prioritizes_what_its_proof_needs`, `trusted_root_before_the_anchors_block_roots_is_searched_from_both_ends`, `request_for_a_bootstrap_prioritizes_its_checkpoint`,
and `requested_checkpoint_is_fetched_early_although_its_slot_is_unknown` for the query.

In the rerun, all five clients succeeded. So did five with roots in the middle of 200,000 slots, within 15 s at 2 Mbit/s. Cost: one retry for each missing chunk, and a new query between peers.
