# F152: trickling peers kept a new source from getting a request

After 3,000 s with two trickling peers, a new honest peer with a 10 MiB item waited 1,681 s for its request. Two kinds of extra requests outside the limits shortened that, but
at the memory budget a chunk above 12 MiB still waited until memory was free.

**Cause.** A response could have 42 MiB and verified only at its end. Its timeout therefore doubled with each expiry, and one false claim of a large item reserved most of the memory
for ever longer. A cap on the doubling would have kept items from arriving over a slow link.

**Fix.** Blocks and payloads come in pieces of about a MiB, and the [request tracker](../request-tracker.md) has no total timeout. Whole items from 0.5.3 peers share a limit that leaves room for pieces.
Another such peer gets a trial against a slow one, in the memory that the slow one has reserved and not yet received.

Tests: `trickling_peers_do_not_exclude_*` in `crates/history/tests/memory_budget.rs` and `crates/history/src/backfill/tests.rs`. `trickling_peers_do_not_keep_a_slow_peer_from_finishing` covers the slow link.
