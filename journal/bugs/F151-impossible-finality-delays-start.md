# F151: a claim of impossible finality delays a start

The scenario `floods/combined` finalized no epoch, also in two of two runs on idle cores. Release 0.4.0 passed its one run.

## Cause

Since [F17](F17-restore-after-reorg.md), a starting node searches longer while a peer claims finality that it lacks. It lowered too high a claim to the highest possible one.
One hostile peer that named future epochs thus kept all validators silent for nine more slots, and the first epoch missed its justification.

## Fix

The search ignores a status that says that its node is current and has finalized the epoch on its own clock, or a later one. No honest node sends that.
The starting node's clock plays no part, since it may be slow. A peer that is not current is still believed, for the same reason.

A peer that claims possible finality still causes the delay, which is [K26](K26-hostile-claims-delay-a-start.md).

Test: `finality_that_contradicts_its_own_status_does_not_delay_a_start` in `crates/protocol/src/tests/floods.rs`. The scenario passed both reruns. Cost: none.
