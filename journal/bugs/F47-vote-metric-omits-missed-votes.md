# F47: The vote metric omitted missed votes

An independent test of the API found it. After a pause, 177 of 401 duties were counted as neither included nor missed.

**Cause.** The head's state records votes of two epochs, and the counter skipped older slots.

**Fix.** Duties are listed as soon as they are known, and old ones are looked up in the blocks. In an epoch that no head
covered, each active validator has missed one vote.

**Test.** `duties_before_and_during_a_pause_are_counted` in `crates/node/src/vote_metrics.rs`. On processes, it counts
404 of about 408 duties.

**Cost.** None.
