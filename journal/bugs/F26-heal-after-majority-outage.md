# F26: a heal after an outage of the majority takes 14 slots

An independent test of the core stopped three of four nodes for 50,400 slots, while the fourth kept proposing. After the heal, the fourth needed 14 slots for their head.

## Cause

The majority's first new block skips the whole outage. Skipped slots draw on the regeneration budget of 1,024 a slot, unless no held block lies in the
middle of the gap. The node's own blocks did.

## Fix

A requested block also crosses a gap at once if the head's chain has blocks in at most 9/16 of its slots. The others may then have been the
majority; the margin above a half is for the variance of the proposer draw. A node of the majority does not need the minority's branch for its head, and keeps the budget.

One validator can sign such a block, so this has limits of its own. One slot adds at most what takes about a slot's time, and all additions together cross the
unfinalized chain twice, plus one budget for each slot since. Votes get none, because they need their state before their signature can be checked.

| Option | Why not |
| --- | --- |
| Let votes endorse the crossing | Their committees are known only after it. |
| One free crossing a slot, as for an outage of all | One key could then take most of every slot during a stall. |

Cost: while about half of the stake is offline, a validator can make a node replay one more budget a slot on average. It can also use up the
addition before a heal, which then proceeds at two budgets a slot.

Test: `only_a_minority_crosses_an_outage_of_the_others_at_once_and_not_without_end`.
In the rerun, heads were equal 0.6 slots after the heal.
