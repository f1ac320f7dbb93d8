# F5: A corrected clock made the builder publish payloads again, or stop

An independent test of the clients found it: after a start with a clock an hour ahead, 104 payloads for 10 lines, or no further bid.

**Cause.** The queue searched a branch only back to the slot of its start, and the bidder slept until a time of the old clock. Both stayed
an hour in the future.

**Fix.** The search ends at the oldest recorded bid, so the accounting reads no clock. `BidSchedule` reads the clock at least once a slot.

**Test.** `bids_follow_a_clock_that_steps_back` in `crates/node/src/builder/machine/tests`, and the simulator's `publishing` family.

**Rerun** on processes: 10 payloads for 10 lines.
