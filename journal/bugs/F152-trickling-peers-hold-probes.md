# F152: trickling peers keep a new source from getting a request

A review of the code suspected it, and a test of the scheduler showed it. After 3,000 s with two trickling peers, a new honest peer with a 10 MiB item waited 1,681 s for its request.

## Cause

A peer's time for a request doubles with each expiry. Unproven peers share limits on bytes and requests, and one claim of a large item fills the pool of large responses.
The wait therefore grew with the time that the trickling peers had been connected.

## Fix

While a request to an unproven peer has outlasted its plain timeout, the unproven peers without an expiry take turns at one request outside those limits. It lasts for
the plain timeout at most. For that, availability requests, history items and checkpoint pieces now double their times separately.

A cap on the doubling was rejected, since items would never arrive over a slow link or under a low `--download-limit`. So was cancelling the overdue request, with which new identities could starve a slow honest peer.

That first fix left out an honest peer that had itself timed out once, which still waited 1,681 s. Such peers now share a second request outside the limits, and its timeout is never doubled.
A slow peer needs its doubled timeout, so a failure there does not cost it its ordinary turn. It misses that turn while the extra request runs, so the pause between its extra requests doubles.
`requests_that_outlast_their_timeout_do_not_exclude_a_peer_that_has_timed_out_once` now measures 17 to 123 s with the lost response included, after 3,000 s or 30,000 s of trickling.
`extra_probes_do_not_keep_a_slow_peer_from_its_doubled_timeout` covers the slow peer.

The extra requests need free memory. While the node is at its shared budget, trickling peers leave 12 MiB for them. Any connected proven peer used to reserve those, and now only one with a missing item does.
Test: `trickling_peers_do_not_exclude_a_new_peer_above_the_memory_budget`.

**Still open:** every payload fits in 12 MiB, but a larger chunk waits until memory is free. Expected to fail: `trickling_peers_do_not_exclude_a_chunk_of_20_mib_above_the_memory_budget`.

Tests: `requests_that_outlast_their_timeout_do_not_exclude_a_new_peer` in `crates/history/src/backfill/tests.rs`, in which the wait is now at most 5 s, and
`expiry_of_a_poll_or_of_another_service_does_not_extend_the_time_for_an_item` in `crates/protocol`. The long wait was not run on processes; `wasteful-peers` and `only-hostile` still pass. Cost: two more requests, within the total limits.
