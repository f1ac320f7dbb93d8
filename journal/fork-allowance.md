# Fork blocks that votes endorse

## Problem

Equivocators can sign any number of valid fork blocks, and only finality removes them, so such blocks draw on an allowance
([bounds.md](bounds.md#fork-blocks)). After a partition of two epochs, the other side's honest blocks draw on it too. Once it was used up, that
branch arrived at two blocks a slot, in competition with the flood, and P5 had to assume that this does not happen.

Reading the code showed two more cases that the assumption did not name. The other side can build on a proposer's ninth block of a slot, however short
the partition is. And requested forks can use up the regeneration budget, which the honest branch needs for the state at its fork point.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| An allowance for each peer | Identities are free, and a held block cannot be evicted. |
| An allowance for each proposer | Two blocks for each of 100,000 hostile validators are 200,000 leaves. The honest branch also contains hostile proposers' blocks. |
| Exempt a block whose sync aggregate has new seats | Seats sign only the parent's root, so any later proposer can copy the aggregate into a fork first. |
| Exempt a checkpoint that a third of the stake targets | Fails for three sides, and for the blocks after the last checkpoint. |
| Apply the response without holding it, and keep it if it has enough votes | Each worthless response costs its state transitions, so it needs a budget, which can be used up again. |
| Verify only the votes that name the response's blocks, and let each validator's vote count once an epoch (chosen) | |

The held parent fixes the committees of the first block's epoch and the next, so the check needs hashes and signatures but no state transition.

The price does not depend on the size of the side. A side with a share *h* of the stake has *h* blocks and *h* committees of votes a slot, which is
one whole committee for each block. A committee endorses 8 blocks. Validators with a share *f* can thus add 8*f* fork blocks a slot, by signing
votes for them. Nobody can spend another validator's vote on a fork, because a vote is used only if the block that it names is endorsed with it.

Votes for a tip are in no block yet. They count while they wait for that block, but only those from the peer that served it: with all senders' votes, one
hostile peer could fill the limit of 128 verified aggregates.

## What the tests showed

`sync/tests/forks.rs` gives a node two blocks in each of 400 slots, and uses up its allowance and its regeneration budget. The other side has 400 blocks
and half of the stake, behind a round trip of 100 ms.

| Version | Result |
| --- | --- |
| No flood | 0.92 s of virtual time |
| First version | 2.05 s. The votes for a response's last block are in the next response, so its refusal counted as a failed fetch, with a retry delay. |
| A response that is refused after new blocks counts as a shorter one (kept) | Within 0.5 s of the run without a flood |

The first version also granted only the 384 slots that a replay from a stored state needs. A branch that was never the head has no stored state, and a
test's tip needed 399. An endorsement now refills the whole budget.

## What remains

An endorsement looks two epochs ahead. A run of more than 32 blocks that carries under an eighth of a committee's votes a block, and whose slots already have two
blocks, needs the [sync committee's endorsement](bugs/K24-branch-without-votes-waits-for-allowance.md#the-fix). Honest proposers do not build such a run. Honest validators move to one only if the equivocators' votes outweigh those of their own branch. For it to win
against a second side as well, the equivocators need over a quarter of the stake.

Validators can save their votes of many epochs without finality and use them at once. That does not raise the bound on blocks, but each use refills the regeneration
budget. The node then spends more time on forks, in steps of one budget between its other work. This was not measured.
