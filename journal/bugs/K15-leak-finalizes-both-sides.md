# K15: in a long partition the leak finalizes both sides

Under chain version 1, each side of a partition leaks the other's stake until it has two thirds, and finalizes. After the heal, one head would
revert one side's finality, so the heads never converge.

## Closed for honest validators, from version 2 on

An earlier entry argued that no fix exists, since a side cannot tell absent stake from stake that is cut off. That holds only while every share
of the stake is promised to finalize again. [The majority rule](../majority-rule.md) withdraws that promise from half of the stake or less.

`heads_converge_after_a_partition_that_outlasts_the_leak` splits 128 validators into 85 and 43 for 4,400 epochs, with the real state transition.
It passes under version 2, and fails with the same chains under version 1.

## What remains is a limit

- A network at version 1 has the bug until it upgrades.
- Validators that sign slashable votes on both sides count toward both majorities. With 42 of 128 doing so, and 43 honest ones on each side, both
  sides still finalize, after 433 epochs. That was the original test, which used equivocators to be short. With a share `m` as the majority, two finalizing sides have at
  least `2m - 1` of the stake in common, so only a `majority_percent` of 66 would cover a third of equivocators, and the leak could then restore nothing.

Until the heal, a node on either side has the inputs of a run in which the other 43 validators are gone for good, where the leak has to restore finality.
No behaviour is right in both runs: `long_partition_with_equivocators_equals_an_outage_of_the_other_side`. Version 1 promises that recovery to any share of
the stake, and its blocks' validity cannot change, so the same argument covers it without equivocators.

The operator resolves either case by starting one side from the other's checkpoint, with new directories.
