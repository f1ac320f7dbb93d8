# F181: during backfill, a verified slot got 503 against an older checkpoint

An independent test of the clients found it. Five of five light clients timed out on a joiner that listed their slots as verified.

A proof through an older checkpoint's `block_roots` needs other chunks: that of the checkpoint, and those of its oldest roots. The API prioritized only the requested slot, so those waited for their turn.

The error now names the missing slot, and the API prioritizes it. A first version searched for an unknown `trusted_root` forward from the requested slot, and an independent test showed that this took hundreds of retries.
The anchor's `block_roots` now give its slot. For an older one, each retry searches one chunk further from both ends, so one that is far from both still waits.

Test: `request_for_a_verified_slot_prioritizes_what_its_proof_needs`. In the rerun, all five clients succeeded. Cost: one retry for each missing chunk.
