# F170: In a stall, one server's false slots made the light client flood another

A failure of the test of F94, after the fix of F132, led to it. A spare server that claimed slots of 50 ms raised the requests to an honest, stale one to that rate.

**Cause.** All servers shared one wait. Whichever clock chose it, a liar could shorten it (F94) or extend it (F116, F132).

**Fix.** Each server has its own next poll time, by its own clock. While the head is not current, the client asks the server that is due first.

**Test.** `stale_server_is_polled_by_its_own_clock_whatever_another_claims` in `crates/cassowary/tests/api/light_client_faults.rs` runs the command with four false clocks.

**Cost.** In a stall, the client polls every server once a slot, where it polled one of them.
