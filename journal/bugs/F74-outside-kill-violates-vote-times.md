# F74: One outside kill failed a run with P7

An independent test of the operator's tools found it, with `checks.min_timely_vote_share`.

**Cause.** The check of vote times was never waived, although a node that is down cannot vote.

**Fix.** After a fault outside the schedule, a share that is too low is waived.

**Test.** `only_recorded_and_undisturbed_slots_can_violate_the_vote_times` in `crates/testnet/src/checker/tests/`.

**Rerun** on processes: exit code 3, with one waiver and no violation.
