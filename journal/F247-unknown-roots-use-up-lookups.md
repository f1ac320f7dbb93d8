# F247: One client's unknown roots use up the header lookups of all

An independent test of the fix for [F181](F181-proof-needs-unrequested-chunk.md) found it, and it is open. Beside a loop over 200 unknown roots, 3 of 15 clients of a backfilling node had no bootstrap after 45 s.
They then wait for backfill, as they did before that fix.

**Cause.** The four lookups of a second go to the first roots that arrive. No fix has been built; it would share them among client addresses.

**Test.** `flood_of_unknown_roots_leaves_a_lookup_to_another_client` in `crates/protocol/src/history/header_lookup.rs` is expected to fail.
