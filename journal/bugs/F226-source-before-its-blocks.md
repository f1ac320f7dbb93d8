# F226: a power loss keeps a vote's source and loses the blocks that justified it

An independent test of the core found it. Builders withheld their payloads around the first justification, validators voted with the new source, and all nodes lost power. Each key that had voted then reported `source_too_low`.
Finality waited for the leak, or ended for good if all had voted. A kill during a stall of the data disk had the same effect.

## Cause

Only a payload, a finality record or a summary synced the log, so the signing record could be durable before the blocks.

## Fix

The chain remembers which record first justified each epoch. No signing record is written in a later epoch before that record is durable. That also covers the bounds that a start or a recovery raises without a vote.
If the slot's payload has not synced the block, the node syncs it late in that slot, usually ten slots before a vote needs it.

Test: `a_source_is_durable_only_after_the_blocks_that_justify_it`. The simulator checks each new source too, and finds the planted bug `source-before-block`. In the reruns on processes no key was locked. The networks finalized 73 and 87 slots after the power loss, and 108 after the stall.

Cost: at most one more fsync for each justified epoch. If the justifying block arrives in its epoch's last slot or later, the signatures of that moment wait for this fsync too.
While the data disk stalls, the node therefore publishes no block or vote from the next epoch on.

That planted bug shows in 7 of the first 600 seeds, and in none of the first 96, which `check-simulator` used to run. It now runs 600.
