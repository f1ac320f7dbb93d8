# F247: One client's unknown roots used up the header lookups of all

An independent test of the fix for [F181](F181-proof-needs-unrequested-chunk.md) found it. Beside a loop over 200 unknown roots, 3 of 15 clients of a backfilling node had no bootstrap after 45 s.

**Cause.** The four lookups of a second went to the first roots that arrived.

**Fix.** Roots wait in a queue, at which client addresses take turns. The clients behind a proxy share one, so every other turn of an address goes to its newest root that has been requested twice.

**Test.** `flood_of_unknown_roots_leaves_a_lookup_to_another_client` in `crates/protocol/src/history/header_lookup.rs`.

**Rerun** on processes: beside that loop from the same address, all five clients had their bootstraps within 9 s.

**Cost.** The queue has up to 8,192 roots, or about 0.5 MiB. A flood can still displace a client if it comes from over 32 addresses, or names over 256 roots between two retries from the client's own.
