# F231: slow peers' duplicate fetches keep a fast peer idle in a heal (open)

An independent test of F230's fix found it. With 12 s slots, a node behind a 16 Mbit/s downlink missed two payloads of 10 MiB. One peer was unlimited, and three honest ones had 1 Mbit/s uplinks. The fast peer delivered the first payload, and was then idle for about 20 s.

The heal took 2.57 to 3.11 slots in four runs, and 2.15 in a fifth with traces. Release 0.5.0 took 1.87 to 2.01 slots, so this is a regression. Without the uplink limits it took 1.12. F230's fix stays: in five other mixes of peers it was about as fast or faster, once 1.47 slots against 4.86.

**Cause.** In `Source::get_overdue_time`, a fetch reserves all its roots against another peer for twice that peer's response time (about 13 s here), whatever its progress. Since F230's fix, slow peers' duplicates are cancelled and sent again, and each renews the reservation. A duplicate reserves the second root although its response ends after the first payload, and it keeps running after that payload is stored.

**Fix.** None was tried. The test's report has two ideas:

- A fetch whose `estimate_duration` is far above a peer's response time is overdue for that peer at once.
- A duplicate reserves nothing.

Its trace also suggests cancelling a fetch whose first payload has arrived.

**Test.** `slow_duplicates_do_not_keep_a_fast_peer_idle` in `sync/tests/large_payloads.rs` is expected to fail. If a slow peer is asked first, the fast one is idle for 9.9 s; the limit is 2 s. The control asks the fast peer first, and passes. Without progress reports the model shows 7.1 s, so undoing F230's fix would not remove the delay.
