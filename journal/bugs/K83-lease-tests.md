# K83: two tests of leases were changed after failures

A review of the tests listed both.

**`claims_and_reconnections_never_evict_a_peer_with_a_higher_score`** runs 900 s instead of 300. Its promise, that no established peer is evicted, is checked in every second, so the longer
run contains the shorter one. The 500 identities with a lease only show that the attack had an effect. They cannot fit into 300 s, since at most 38 leases run at once, and
32 of them last 48 s. The form with both numbers was never committed. The test is unchanged.

**The fuzz property** checked the limit of peers only once, a minute after its last step. The first form was wrong, since leases exceed the limit by design.
It now also checks after every step that at most `max_peer_count` peers have been connected for longer than the longest lease (`crates/fuzz-targets/src/peers.rs`).
