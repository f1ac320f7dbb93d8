# F152: trickling peers keep a new source from getting a request

A review of the code suspected it, and a test of the scheduler showed it. After 3,000 s with two trickling peers, a new honest peer with a 10 MiB item waited 1,681 s for its request.

## Cause

A peer's time for a request doubles with each expiry. Unproven peers share limits on bytes and requests, and one claim of a large item fills the pool of large responses.
The wait therefore grew with the time that the trickling peers had been connected.

## Fix

While a request to an unproven peer has outlasted its plain timeout, the unproven peers without an expiry take turns at one request outside those limits. It lasts for
the plain timeout at most. For that, availability requests, history items and checkpoint pieces now double their times separately.

A cap on the doubling was rejected, since items would never arrive over a slow link or under a low `--download-limit`. So was cancelling the overdue request, with which new identities could starve a slow honest peer.

Two waits can still grow: that of an honest peer that has itself timed out, and any wait while the trickling requests leave no memory, as under a shrunken shared budget.
`requests_that_outlast_their_timeout_do_not_exclude_a_peer_that_has_timed_out_once` shows the first, with 1,681 s, and is expected to fail.

Tests: `requests_that_outlast_their_timeout_do_not_exclude_a_new_peer` in `crates/history/src/backfill/tests.rs`, in which the wait is now at most 5 s, and
`expiry_of_a_poll_or_of_another_service_does_not_extend_the_time_for_an_item` in `crates/protocol`. The long wait was not run on processes; `wasteful-peers` and `only-hostile` still pass. Cost: one more request, within the total limits.
