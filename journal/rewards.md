# Rewards and missed duties

The state transition pays rewards in bulk at the end of an epoch, and keeps no record. The API holds only the head's state and the finalized one, and monitoring tools ask for finalized epochs.

| Option | Why not |
| --- | --- |
| A log of rewards inside each state | It adds to the transition on the head's path and to every cached state, and a regenerated state lacks it |
| A replay from the finalized state for each request | It reaches no finalized epoch, and any client could cause three epoch transitions |
| Older states in memory | 8 bytes a validator for each |

None of these was built. The monitor follows the head on the API's threads instead. A block's rewards are in its post-state, which the snapshot already has, so the usual slot needs no replay. An epoch costs one byte a validator for the flags; weights and scores stay shared with the state. Blocks between two snapshots, and reorganizations, are replayed. A node without validators follows only after a request, so followers' memory and CPU time do not change. With `--state-archive`, the same functions run on an archived state.

The reports share their formulas with the transition. `rewards_explain_every_balance_through_a_leak_a_gap_and_slashings` checks their sums against every balance for 15 epochs.

Series for each of 15,000 validators would outnumber all other metrics. The 64 with the most missed duties get them, rendered at the scrape, because the recorder never forgets a series.

Lodestar refuses a reward without `inclusion_delay`, which the specification calls optional, so it is always 0.
