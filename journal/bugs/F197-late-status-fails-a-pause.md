# F197: A late status made the checker fail a pause of proposals

A run of the scenario `pauses/late-messages` on an overloaded machine (about 40% steal time) found it. The checker reported false violations of P1, P5 and Coverage for the pause from slot 25 to slot 30.

By their head events, all nine nodes had one head from slot 25.40 until the next block at slot 30.01. The statuses of nodes 2, 4 and 6 were recorded at slot 29.76, yet had that block as their head.

**Cause.** The recorder gives a status the time of its request, and accepts an answer for up to 2 s (`MAX_STATUS_LATENCY`). The record lacks the time of the answer. The checker compares heads and digests 0.1 slots before the end of the pause, here 60 ms. Answers that took at least 150 ms thus moved the next block into the pause. The defect is in the recorder and the checker, not in the node.

**Fix.** A record now has the latency of its status, in format version 4. The timeline skips a status whose head was first announced, by any node, during its request.
The comparison of digests skips one that was answered after the first block that follows the pause. Every other check sees both as before.

**Test.** `status_that_is_answered_after_a_pause_is_no_violation` in `crates/testnet/src/checker/tests/mod.rs`. It also requires the violations if the same status is answered before that block, or has a wrong head.
