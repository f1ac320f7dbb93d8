# K34: a slashing that undoes a justification orphans the blocks from it on

The project's own simulator found it; [fork-choice-rule.md](../fork-choice-rule.md#a-justification-that-a-slashing-undoes) has the case. No leaf is then viable, the head is the justified block until the next proposal, and
that proposal builds on the last block that has the justification.

It breaks no promise. The head follows the documented rule and is a function of the messages, so all nodes have the same one. Only unfinalized blocks are orphaned, and the chain does not halt:
`chain_continues_after_a_slashing_undoes_a_justification` finalizes again, with equal views. The slashing stays valid, and a later block can include it.

## The orphaning is necessary

The obvious change is to descend without the filter when no leaf is viable, which keeps the slashing's branch. But validators that had not seen the slashing at the epoch boundary have voted with the undone
checkpoint as their source. On that branch they could vote only with an older source and a later target, which surrounds their own vote. If they hold a third of the stake, nothing is justified again until the leak has removed them. The
filter exists to prevent exactly this, and one withheld block of a Byzantine proposer arranges it.

The head could be the last block with the justification in place of the justified block. That shortens a step back that lasts until the next proposal, and gives nodes of release 0.4.0 another head for the same messages. It was not built.
