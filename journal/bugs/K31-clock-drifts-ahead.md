# K31: a clock that drifts ahead locks validators out

It was known from the rules for clocks, which covered only starts and jumps. A clock that gains time gradually signs votes with future targets, and after a correction those validators wait until the real time gets there.

A current node now waits as after a jump if new majority votes have trailed its clock by over three slots four times, and no peer's status is near its clock. Claims alone still stop no node, and a partition brings no new majority votes.

Test: `clock_that_drifts_ahead_of_the_majority_locks_no_validator_out`, in which the clock gains 80 slots. It was not run on processes. Cost: a node whose every link delays all traffic by over three slots stops reporting.

## The limit

If the drifting nodes have over a third of the stake, there are no majority votes, and they [stop only at a lead of over 32 slots](F146-clock-lead-over-an-epoch.md). With over half, only peers' claims remain, and a false claim would then stop any node.
Nothing slashable is signed.

The minority's signed votes do not help either. `fast_clock_of_the_majority_equals_slow_clocks_of_the_rest` gives a node with 60% of the stake identical inputs while its own clock gains, and while the others' loses.
If it stopped in the second run, slow clocks of under half of the stake would halt the chain, against the fault model. Only a source of time outside the network tells the two apart.
