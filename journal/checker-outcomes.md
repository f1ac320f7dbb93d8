# A checker that cannot pass by accident

## Problem

Release 0.3.0 ended green, with exit code 0, in four cases that showed little or nothing:

- SIGINT before the first fault. `requires_progress` was false, so every coverage and progress check was skipped.
- One kill from outside, with the same effect and no word in the report. It also switched off P5.
- Heads that were equal for one instant after a heal, and then split again.
- The flood of old votes. P1 compares heads with equal digests, and with new votes every 5 ms few samples share one.

It also failed runs that it should not have. One lost record file discarded all the others, and one early host cut every figure
to its last slot. A joiner with `--history-slots 2048` got 18 P4 violations in 60 slots for its documented 404s.

## Outside faults

| Option | Result |
| --- | --- |
| Any outside fault makes the run fail | Rejected: scripts that kill and restart nodes are a documented use, and their runs could never pass. |
| Keep skipping the checks, and say so | Rejected: one restart at slot 10 would still hide a stall at slot 100. |
| **Make every check, and waive only one that fails and that the fault can explain** | Chosen. The test that pauses one node and wipes another passes with every check made. A node that is killed and never restarted gives `incomplete`. |

`incomplete` is a third outcome with its own exit code, because `violation_count` must keep meaning a broken promise: the tests of
outside clients end their network with a signal and read that count.

A lost host excuses no disagreement among the others. Its blocks leave `block_to_head_ms`: their first announcement would be a
neighbour's, which would make the figure too good.

## Staying equal

Each block makes heads differ for a moment, so "equal at all times" cannot hold. The check allows any later disagreement the two slots of
P5. In the records of eight shipped scenarios on 0.3.0, the longest one lasted 0.2 slots; another run of `partitions` on a busy machine had 0.6.

Wrong guess: I first failed a heal after which fewer than two nodes were running. `only-hostile` uses a partition to keep its joiner
from starting, and failed. Such a heal is now only left out of `heals_checked`.

## Pauses

Dropping a block on its way to the network does not pause proposals, because its proposer has imported it. Pausing only blocks would let new
votes replace those whose order is in question. A pause therefore stops votes and floods too, through one hook in the duties.

Equal heads alone would be weak, since heads are nearly always equal. The checker also demands one digest, which proves that the pause
delivered everything. With the synchronization of 0.3.0, all four pauses of six slots under the flood of old votes ended with one digest,
also across an epoch boundary.

Wrong guess: that six slots are enough. With later code, two of three runs ended a pause with two digests. The nodes' metrics showed votes still
arriving, and regenerations being refused. The flood's votes name more shufflings than the cache holds, and the budget allows seven new ones a slot. That
limit is intended, and no promise gives a time for hostile votes. Eight longer pauses needed 1 to 18 slots. The scenario now has two pauses of 30 slots, and
so that the length excuses nothing, heads must be equal at every instant after a pause's third slot.

| Planted bug `first-seen-vote` | Result |
| --- | --- |
| `pauses/double-votes` | 19 violations of P1 and P5 |
| `pauses/old-votes`, `floods/old-votes` | Pass. A pause compares heads, not weights, and the flood's stake is too small to decide a head. |

Every other check is shown failing on edited records, in `crates/testnet/src/checker/tests/`.
