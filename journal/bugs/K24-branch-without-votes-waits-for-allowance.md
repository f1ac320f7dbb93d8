# K24: a winning branch that begins without votes waits for the fork allowance

Reading the code for [fork-allowance.md](../fork-allowance.md) found it, and a test now shows it. While a flood had used up the allowance, a branch whose first 200 blocks carry no votes did not arrive within two slots.
It takes equivocators with over a quarter of the stake, and costs time and no answer. It is fixed, except as [below](#what-remains).

Votes endorse a block only if their committees are known, and the held parent fixes those for two epochs.

## The fix

If a limit refuses a block of a peer's head and no votes endorse it, the node *scans* that branch: it fetches the following blocks and only links their hashes, until sync committee seats have signed one. It then fetches and imports them without the limits.
Each seat pays for 1/64 of a block for each slot since the finalized one, so a side with a share *h* of the seats can endorse 8*h* blocks for each slot of the stall. A run without votes has blocks only in its builders' slots, which are under half.
Nobody can use up an honest seat, which signs only its own chain, and an endorsed block is not charged again.

**Cost.** Blocks beyond one response are downloaded twice. A peer's scan takes up to 128 KiB. Hostile seats with a share *f* add 8*f* fork blocks a slot, as their votes already do. A refused branch that nobody has signed is downloaded to its end after each status.

**Tests.** `used_up_allowance_does_not_delay_a_chain_that_begins_without_votes` was expected to fail, and now has runs of 100 to 390 blocks without any signature, which arrive within a quarter of a slot.
`seats_that_sign_many_branches_endorse_a_bounded_number_of_blocks` checks the bound. No flood on processes claims its forks as heads, so none was run.

## What remains

The branch still waits if its side has under 1/16 of the seats, or if it left the node's chain so long ago that they have different sync committees. With two sides and all stake voting, so small a side wins only beside equivocators with 44% of the stake.

Expected to fail: `used_up_allowance_does_not_delay_a_chain_that_few_seats_have_signed`.

## Earlier attempts

**The first** let the sync aggregates of a response endorse its blocks, since a sync committee is known for two periods. With half of the seats signing after the run without votes, runs of 100 and 200 blocks arrived within two slots,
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
