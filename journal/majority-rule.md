# The majority rule

## Problem

The inactivity leak lets both sides of a long partition finalize ([K15](bugs/K15-leak-finalizes-both-sides.md)). The remedy is that an epoch
justifies or leaks only if its target's voters have over half of the weight at the finalized checkpoint. The open questions were which weight a voter
counts with, and how a state knows it.

## Options

| Option | State | Result |
| --- | --- | --- |
| Each voter's weight at the finalized checkpoint | Four more columns of weights: those of the finalized, both justified and the previous epoch's checkpoints. 16 MB at 2,000,000 validators, in each snapshot and download, and a recount whenever finality moves | Not built |
| Current weights, less all weight that was added since | Three integers for each of those checkpoints | A validator that joins with as much stake as the network has, and never votes, makes the count zero. The chain could then neither justify nor leak |
| Current weights, less rises, and less the new validators *that voted* | The same | Chosen |

Validators activate in index order and committees are sorted, so the new ones are the tail of each committee. Even that walk is rare: the counts with
all and with none of the new validators bound the result, and need no committee.

The chosen count is at most the sum of each voter's lower weight, then or now. It therefore meets the rule under either reading. I feared that old
weights alone are unsafe: a branch that has not seen the newest finality would count a leaked voter in full. An exhaustive search of a small model
with that reading (three validators, four weightings, 7 or 8 epochs, 8.5 million states) found no conflict, so that remains a guess.

## Two ways to halt the chain that the rule adds

**Exits.** The finalized checkpoint is two epochs old. If half of its weight exits meanwhile, everybody votes and nothing justifies, for ever. With the
minimum churn of one validator an epoch, a network of two to four gets there. Forbidding only the last validator's exit does not prevent it. So at
most a quarter of the finalized weight may leave before the next finalization. That alone would lock in a validator with over a quarter, so such a
validator sheds its weight in steps. `finality_continues_while_all_but_one_validator_exit` covers 2 and 5 validators.

**Ordinary penalties.** Without the leak, an absent majority still loses 40/64 of the base reward each epoch, and would be ejected within 25,000 epochs
in a network of 64. It could then never return. A leaking epoch without a majority therefore pays and costs nothing. That also replaces
the two special cases for depleted stake in version 1.
