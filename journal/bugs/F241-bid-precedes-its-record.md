# F241: A publisher that was killed just after a bid could not reveal it

An independent test of the clients found it, in 11 of 24 kills. The slot stayed empty, and the payload was offered again.

**Cause.** The bid left while its record was still being written. A restart reveals only recorded bids, since an equal bid can be another process's.

**Fix.** A bid waits for its record, for at most half of the time until its slot. Without that limit, a disk that is in time for every reveal could be late for every bid.

**Test.** `bid_waits_for_its_record_until_the_deadline` in `crates/node/src/builder/tests.rs`.

**Rerun** on processes: all winning bids of 12 kills were revealed.

**Cost.** Each bid is later by one synced write. If that takes over a sixth of a slot, a crash can still leave one slot empty.

**Open** for such a disk: `bid_waits_for_its_record_on_a_slow_disk` is expected to fail. A bid names a parent that is known only shortly before its slot, so it is either late or not recorded. The payload is offered again.
