# F197: A late status makes the checker fail a pause of proposals (open)

A run of the scenario `pauses/late-messages` on an overloaded machine (about 40% steal time) found it. The checker reported false violations of P1, P5 and Coverage for the pause from slot 25 to slot 30.

By their head events, all nine nodes had one head from slot 25.40 until the next block at slot 30.01. The statuses of nodes 2, 4 and 6 were recorded at slot 29.76, yet had that block as their head.

**Cause.** The recorder gives a status the time of its request, and accepts an answer for up to 2 s (`MAX_STATUS_LATENCY`). The record lacks the time of the answer. The checker compares heads and digests 0.1 slots before the end of the pause, here 60 ms. Answers that took at least 150 ms thus moved the next block into the pause. The defect is in the recorder and the checker, not in the node.

**Fix.** No fix was tried.

**Test.** `status_that_is_answered_after_a_pause_is_no_violation` in `crates/testnet/src/checker/tests/mod.rs`, an expected failure. It gives the checker such a record, so a fix in the recorder alone needs another test.
