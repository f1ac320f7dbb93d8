# F151: a claim of impossible finality delays a start

The scenario `floods/combined` finalized no epoch, also in two of two runs on idle cores. Release 0.4.0 passed its one run.

## Cause

Since [F17](F17-restore-after-reorg.md), a starting node searches longer while a peer claims finality that it lacks. It lowered too high a claim to the highest possible one.
One hostile peer that named future epochs thus kept all validators silent for nine more slots, and the first epoch missed its justification.

## Fix

The first fix ignored a status that contradicted itself, which left [K26](K26-hostile-claims-delay-a-start.md). Now no claim prolongs the search, and that filter is gone.

Test: `claim_of_finality_does_not_prolong_the_search` in `crates/protocol/src/tests/floods.rs`.
