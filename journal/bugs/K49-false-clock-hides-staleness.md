# K49: A server's false clock hid that it was stale

Without `--network`, servers supplied the genesis time and the slot duration. A stale server that claimed a later `genesis_time` sent the same bytes as an honest server of a network that had started later.

**First fix.** The client judges a header's age by the most advanced clock of all servers, so one honest server is enough. That still applies to chain version 1, whose state commits to no clock.

**Fix.** Version 2 commits to both values, and the client proves them from its trusted root; see [the trust period](../trust-period.md). A server cannot pose as version 1, because the same proof shows the version.

**Tests.** `only_server_cannot_hide_staleness_with_a_false_clock` and `false_clock_does_not_hide_staleness_beside_an_honest_server`, in `crates/cassowary/tests/api/light_client_faults.rs`.

Since [K120](K120-root-of-version-1.md), a root of version 1 is followed by the servers' clock only with `--accept-old-checkpoint`.
