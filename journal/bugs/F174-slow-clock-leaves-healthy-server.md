# F174: With a slow clock, the light client left a healthy server for a hanging one

An independent test of the fix of F170 found it, before any release had it. The client printed 12 lines in 60 slots.

**Cause.** A clock far behind the head made the client poll every server, although a slow local clock sets all of them back.

**Fix.** Such a clock counts against a server only if another claims shorter slots.

**Test.** `slow_clock_is_no_reason_to_poll_a_spare_server` in `crates/cassowary/tests/api/light_client_faults.rs`.

**Rerun** on processes: 60 lines in 60 slots.
