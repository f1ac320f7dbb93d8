# F806: the production run could not meet `joiners_due` (fixed)

A rehearsal with 520 processes found it: all 20 joiners were complete within 104 s, and the run failed with "joiners_due is 0".

**Cause.** The deadline allowed 0.5 ms of verification for each slot of history, which is sized for blocks. For 1,081,312 slots that is 45 slots of the run, so after the partition it ended in slot 82 of 60.
No build could have passed, and the check had been dropped from the scenario for that reason.

**Fix.** A slot that has only a record gets 0.1 ms, which is still about 40 times its [measured time](../../docs/performance.md#one-joiner). The download then decides the deadline, in slot 49.
No deadline became later. This was decided before the result of the large run was known.

**Test.** `every_joiner_of_the_production_run_is_due_before_its_end`.
