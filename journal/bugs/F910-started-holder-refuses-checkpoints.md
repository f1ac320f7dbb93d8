# F910: A holder that had just started refused checkpoints (fixed)

A devnet rehearsal found it before any release: joiners waited for holders that had started shortly before a finalization.

**Cause.** A node counts as syncing while its finality outruns the clock, and then [rebuilds no state](../joiner-cost.md). It took its start for a finalization, so the first real one looked fast. It then refused for as long again.

**Fix.** Only the interval between two finalizations shows a rate, and a refusal ends at most three seconds after the last one.

**Cost.** A syncing node archives its first finalization at once. One that needs over three seconds for each finalization serves checkpoints in between.

**Test.** `start_before_a_finalization_is_no_sync_and_a_slow_sync_ends_soon`.
