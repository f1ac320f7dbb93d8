# F41: A slow clock stopped the light client

An independent test of the clients found it: with a clock 0.8 slots slow, the client printed no line.

**Cause.** A server offers only its newest update. That was always of a future slot, and Altair's validation rejects it.

**Fix.** The command's clock rejects no update. A header moves only with the signatures of over half of the committee, whose clocks outweigh
the local one. A tolerance would only have moved the failure to a larger error. The library keeps Altair's rule for the slot that its caller gives.

**Test.** `slow_clock_does_not_reject_signed_updates` in `crates/cassowary/tests/api/light_client_faults.rs`.

**Rerun** on processes: 30 lines in 30 slots.
