# K134: the simulator bypassed the trust period

A model-labelled reading of the history found it. After two seeds had failed, wiped simulated nodes trusted genesis at any age, and the fixture's trust period was set above its clock faults.

**Cause.** The simulator had no operator for a start that is refused as expired.

**Fix.** Both changes are undone, so the `staking` family has a withdrawal delay of 8 epochs again. A refused start on a fast clock is repeated. On a right clock the operator gives a recent checkpoint, and a refusal of that fails the run. Hosts also keep their `trust.json`.

**Test.** `starts_beyond_the_trust_period_need_a_recent_checkpoint_or_a_right_clock`. 260 seeds of `staking` had no violation, and also no expired start, so that test draws both.
