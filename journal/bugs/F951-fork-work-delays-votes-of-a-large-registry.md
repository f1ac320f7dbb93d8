# F951: floods of forks delay votes with a large registry and short slots (open)

**Found by** [a run](../pushing-the-limits.md) with 2,030,000 registered validators and slots of 1 s, in which two fifths of the stake flooded forks and old votes during a stall. The two validator nodes voted on time in 212 and 209 of 230 slots,
and a block waited up to 1.3 s for its import. With slots of 3 s, on a faster host, the run passed.

**Likely cause.** The regeneration budgets shrink with the registry and the slot, but not below 128 slots for each of three origins, so that a heal makes progress. At that size, 37 are affordable in 1 s, and a stored state takes far longer to read than the 64 slots that it is charged.
That run had no profile, and its cores were shared with two flooders.

**Not fixed.** Lower minimums would slow the heals of such networks. With slots of 12 s, the budgets are above their minimums. `fork_budget_of_a_large_registry_exceeds_what_a_short_slot_affords` shows the likely cause, but not the late votes.
