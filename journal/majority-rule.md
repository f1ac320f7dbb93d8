# The majority rule

## Problem

The inactivity leak lets both sides of a long partition finalize ([K15](bugs/K15-leak-finalizes-both-sides.md)). The remedy is that an epoch
justifies or leaks only if its target's voters have over half of the stake. The hard question is of which stake, once validators come and go.

## Version 2, and why it is wrong

It compares with the total weight at the branch's own finalized checkpoint. Exact old weights seemed to need four more columns, so voters count with their current weight,
less all rises since, and new validators count as zero. Exits are limited to a quarter of the weight between two finalizations, and a larger validator sheds its weight in steps.
The model behind it had fixed validators. With changing ones it fails three ways:

- Two branches can have finalized different checkpoints, whose majorities are disjoint ([F700](bugs/F700-both-sides-finalize-after-an-activation.md)).
- An exited validator counts in the total and cannot vote ([F740](bugs/F740-exits-end-finality.md)).
- A validator that has leaked and returns counts with its low weight against the old total, so 55% of the old stake and 51% of the current one can be no majority.

## Options for version 3

| Option | Result |
| --- | --- |
| A majority under the weights of every epoch since the finalized one | Safe, but a chain can justify without finalizing for any time, so the state would be unbounded |
| Two sets, of members with their deposited stake | Three integers each, since members are a prefix of the indices less a prefix of the exit queue. But a leaked validator would count in full until its ejection, so a network that has recovered from losing 49% would halt at the next 2% |
| An exit allowance that subtracts the absent stake | Validators can go offline after an exit is scheduled |
| A new set that omits the exits that are already scheduled | It needs a limit on exits and steps for large validators again, and the set is the weights of no epoch |
| **Two sets of exact weights; exits wait for both** | Chosen |

**Safety.** The sets form one sequence, because a branch records the next only after it has finalized a checkpoint with the newer one. Say a branch has sets `i` and `i + 1`. To reach `i + 1` and `i + 2`, another
branch must finalize with a majority of both. Those voters meet the first branch's in one of the two, so its links cannot pass over that checkpoint, and it has set `i + 1` too. The argument needs no limit on how weights change.

**When to record.** My first plan recorded the weights at the end of the epoch transition. A large validator that is activated there and never votes would then be most of the newer set, and end the leak that should remove it.
The set is therefore the weights with which two thirds have just voted, before anything changes. The voters of a finalization are a majority of both sets afterwards.

**Size.** The state holds each set's difference from the current weights, in one column of two `i16`. It is zero for every validator whose weight has not changed in four epochs, and zero chunks are shared, not hashed again and not
downloaded. The sums of the rises and of the falls bound a tally, so it needs the committees only between those bounds.

## Exits

In Raft, a removed member serves until the new configuration is committed. Here the exit queue first takes a validator's weight, at the churn limit, and schedules its exit once both sets have zero for it. It votes
meanwhile, and its old weight counts. No allowance is needed for the rule, and a large validator needs no special case. One limit remains: the voters keep half of the current weight, since proposers are drawn by it.

A validator without weight earns nothing for those votes. Its withdrawal needs finality, which is its incentive.

No rule can promise progress whenever over half of the *current* weight votes. At some point another branch may have switched to the new weights without this one knowing, and a majority of only one set must then wait.

## The model

`crates/state/tests/majority_model` has Gasper's exact justification and finalization, late and omitted inclusion, a fork at any point, validators that change sides without a slashable vote, and activations, exits, penalties, recoveries and the leak.
Ages saturate, so a search covers runs of any length. It has four validators, shorter delays, and at most three changes of stake.

| Search | Version 2 | Version 3 |
| --- | --- | --- |
| Two finalized branches; two activations | Found, after 2.5 million states | None in 6.0 million |
| A halt of voters that have had over half in every epoch, or that finalized last; one exit | Found, after 60 states | None in 18,075 |
| The same; any two changes | Found | None in 1.1 million |
| The example: two finalized branches, with late votes; any two changes | Found, after 11.2 million states | None in 72.9 million |
| The example: a halt, with late votes; any three changes, for two sets of stakes | Found | None in 23.6 and 41.1 million |

The example's last two searches for a conflict have not finished a run.

Each of four weakenings fails: only the older set, only the newer one, recording after activations, and exits that do not wait. A fifth, recording at every finalization, gave no conflict with two activations. The proof does not cover it, so I left it.
My first model halved weights in each leaking epoch, and did not finish. One counterexample came from the model itself, whose leak took a voter's whole weight for one missed epoch.
The larger search found a real limit: if others vote for one epoch and then vanish, the exits of the last finalization's voters can take all their weight, and nobody is left to propose.

## Penalties without a majority

Without the leak, an absent majority would still lose 40/64 of the base reward each epoch, and be ejected within 25,000 epochs
in a network of 64. It could then never return. A leaking epoch without a majority therefore pays and costs nothing. That also replaces
the two special cases for depleted stake in version 1.
