# K24: a winning branch that begins without votes waits for the fork allowance

Reading the code for [fork-allowance.md](../fork-allowance.md) found it, and a test now shows it. While a flood has used up the allowance, a branch whose first 200 blocks carry no votes does not arrive within two slots.
It is open. It takes equivocators with over a quarter of the stake, and costs time and no answer.

Votes endorse a block only if their committees are known, and the held parent fixes those for two epochs.

**The attempt** let the sync aggregates of a response endorse its blocks, since a sync committee is known for two periods. With half of the seats signing after the run without votes, runs of 100 and 200 blocks arrived within two slots,
and runs of 220 and 300 did not, because a response has at most 256 blocks. It was not kept: the equivocators choose the run's length, and their seats would endorse as many fork blocks again as their votes do.

These options were compared by reasoning:

| Option | Why not |
| --- | --- |
| Derive later committees from the response's RANDAO reveals | Slashings and ejections on the branch change them. And a response has at most 256 blocks, so a longer run defeats it. |
| Apply the branch without holding it, until its votes appear | Each worthless branch then costs its state transitions, so that needs a budget, which the same flood uses up. |
| Let stake sign the branch's head without a committee, as presence does | It would work. It needs a new message that every validator signs during a heal, which is a new feature and a new protocol version. |

Since the [fork budget](../flood-cost.md), gossip and other leaves add fork blocks no faster than the allowance refills, after the first 256. The flooder must now claim each fork as its head, to the node itself.
A credit of one unproven branch for each peer would end that wait. It was not built: with new identities, each credit lets an attacker add a chain as long as the stall.

A peer could also send existing votes with their signers' indices, which need no committee. Equivocators' votes would then endorse a chain of any length, unless the rule required more weight than the node's own head has.
That rule would be complete, but needs a new request and two passes over the branch. It was not built.

Expected to fail: `used_up_allowance_does_not_delay_a_chain_that_begins_without_votes`.
