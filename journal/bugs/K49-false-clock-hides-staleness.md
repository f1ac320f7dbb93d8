# K49: A server's false clock hid that it was stale

It was a documented limit. Without `--network`, the first server supplied the clock.

**Fix.** The client asks every server for its clock, and judges a header's age by the most advanced one. Once a signature has proven the
signing domain, only servers with that domain count. One honest server is then enough.

**Still open.** If all servers lie, no fix is possible without `--network`. Neither a block, a state nor a signing domain commits to
`genesis_time` or the slot duration. A stale server that claims a later `genesis_time` therefore sends the same bytes as an honest server of a
network that has the same keys and started later. Measuring progress with the local clock fails alike, since the server also names the slot
duration. A node could sign its clock with validator keys, but a server can pose as an earlier release that does not, and refusing those would break every running network. A commitment to both would change every root of the running chain.

**Cost.** Two requests to each server at the start. A server with a false, fast clock causes false warnings and failovers, but stops nothing; see
[F94](F94-unproven-server-configuration.md).

**Tests.** `false_clock_does_not_hide_staleness_beside_an_honest_server`, and the expected failure
`known_issue_only_server_hides_staleness_with_a_false_clock`, in `crates/cassowary/tests/api/light_client_faults.rs`.
