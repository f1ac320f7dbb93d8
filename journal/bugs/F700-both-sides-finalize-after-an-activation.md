# F700: both sides of a partition finalized after a large activation (fixed in version 3)

An independent model-run test found it on processes, with only honest validators.

**Cause.** Version 2 measures a majority by the weights at the branch's own finalized checkpoint. One side had finalized the activation's epoch and the other had not, so their majorities had no validator in common.

**Fix.** [Version 3](../majority-rule.md) needs a majority of two recorded sets of weights, and any two branches share one. [K15](K15-leak-finalizes-both-sides.md) covers the earlier versions.

**Cost.** A new chain version. The state has one more column, which is zero but for the validators whose weight has changed in the last four epochs. A large activation counts towards the majority two finalizations later.

**Tests.** `no_cut_around_large_activations_lets_both_sides_finalize` cuts real chains at each of 256 slots, and finds the conflict under version 2. So does `two_branches_finalize_after_activations_unless_both_sets_have_a_majority` in the model.
The simulator's family `stake-cuts` runs whole nodes.
