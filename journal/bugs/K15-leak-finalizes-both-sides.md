# K15: in a long partition the leak finalizes both sides (fixed for honest validators)

Under chain version 1, each side of a partition leaks the other's stake until it has two thirds, and finalizes. After the heal, one head would
revert one side's finality, so the heads never converge. Version 2 has the same result after a large activation ([F700](F700-both-sides-finalize-after-an-activation.md)).

An earlier entry argued that no fix exists, since a side cannot tell absent stake from stake that is cut off. That holds only while every share
of the stake is promised to finalize again. [The majority rule](../majority-rule.md) withdraws that promise from half of the stake or less.

## Versions 1 and 2

Their blocks' validity cannot change, but a node may wait. It keeps the weights of each epoch that another branch can have finalized, beside the state and outside its root. It imports no block, and signs
no block or vote, whose state has justified an epoch without a majority of all of those weights. Fork choice ignores such a justification while it is unrealized, and a proposer leaves out the votes that would lead to one.

| Option | Result |
| --- | --- |
| Withhold only reports of such finality | The minority's higher justified checkpoint still wins the fork choice after a heal, and draws the majority from what it has finalized |
| Sign only while presence shows a majority | A count is epochs old, and a minority can justify within them |
| Load the checkpoints' states at each import | It misses a justification in epochs without blocks, which validators then sign as their source, and costs state loads in forward sync |
| **Carry the weights with the state** | Chosen. They share their chunks, and a bound decides without the committees |

My first version also refused a block for its unrealized justification. I had foreseen two consequences, judged both too rare, and an independent model-run test showed both within minutes:

- Exits at an epoch's end gave two thirds to votes that blocks had already included. Every child was refused, and the chain halted with 60% of the stake running. A proposer now looks past the transition (`chain_of_version_1_continues_if_ejections_would_make_a_minority_justify`).
- A block of an earlier release has two thirds of the remaining weight a few slots before it has a majority, so an upgraded node forked off a valid recovery (`recovery_of_a_majority_under_version_1_is_imported_however_its_votes_are_included`).

That version also counted exited validators as voters, since the expanded flags have every bit for a validator without a committee. The test of 4,400 epochs found that.

**Cost.** While the minority has two thirds under version 1, blocks leave out a third of its votes, so those validators leak too. Leaving out votes at first left out the bid and the sync aggregate as well, which another independent model-run test found.
If the weight has fallen by over a quarter since the finalized checkpoint, the votes that reach two thirds wait for a later block, until they are a majority too. If a hostile proposer or one of an earlier release includes them, and the missing ones never come, the chain cannot be extended until an upgrade.
A network of version 1 that has lost half of its stake for good no longer recovers through the leak, and needs an upgrade that lowers `majority_percent`, like later versions. A node that missed
such a recovery of an earlier release needs a later `--checkpoint`.

A state that is read from disk takes the weights of its justified checkpoint's state, so it lacks those of the two epochs before its own unless they are justified. A conflict through that gap needs two large changes
of stake at just that state, and version 3 has no such gap.

**Tests.** `heads_converge_after_a_partition_that_outlasts_the_leak` runs all three versions for 4,400 epochs. `validators_sign_no_source_that_half_of_the_finalized_stake_has_justified` covers the duties,
`half_of_the_stake_justifies_under_version_1_only_after_an_upgrade_also_on_states_from_the_disk` the restart and the remedy, and the family `stake-cuts` version 2.

## What remains is a limit

Validators that sign slashable votes on both sides count toward both majorities. With 42 of 128 doing so, and 43 honest ones on each side, both
sides still finalize, after 433 epochs. With a share `m` as the majority, two finalizing sides have at
least `2m - 1` of the stake in common, so only a `majority_percent` of 66 would cover a third of equivocators, and the leak could then restore nothing.

Until the heal, a node on either side has the inputs of a run in which the other 43 validators are gone for good, where the leak has to restore finality:
`long_partition_with_equivocators_equals_an_outage_of_the_other_side`. The operator resolves it by starting one side from the other's checkpoint, with new directories.
