# F312: A builder with a slow clock gets no payload included (open)

An independent test of the clients found it. With 12 s slots, a clock that was 3.5 s slow made every reveal late, and one that was 5 s slow every bid. Nothing warned.

**Cause.** The builder times both by its own clock.

**Why it stays.** Its only other source of time is its nodes, and it cannot verify their blocks. A node that invents an early block could then obtain a payload before any proposer has committed to it.
No fix was built. The builder now warns if a block precedes its slot by over a sixth of a slot. It loses nothing, and publishes once the clock is right.

**Test.** `publisher_with_a_slow_clock_bids_in_time` in `crates/cassowary/tests/api/publishing.rs` is expected to fail. It also requires the warning.
