# K132: no check compared digests after a flood of forks (fixed)

**Found by** an independent model-run review. Once a flood had begun, the simulator [stopped requiring](K95-digests-and-floods.md) equal digests for the rest of the run. No scenario on processes required them beside stale forks.

**What holds.** Equal digests have equal heads at all times, which is P1 and was always checked. Digests need not become equal soon after a flood, because a node fetches the forks that it has dropped at two a slot.
Without the exemption, they differed for up to 74 slots after a flood's end, in 332 runs of `byzantine` and `mixed`. On processes, a pause of 16 slots did not suffice either.

**Fix.** The simulator requires equal digests again once every compared node has finalized the flood's last slot, which prunes its forks. `scenarios/pauses/stale-forks.toml` checks the same on processes.

**Test.** `promises_hold_and_equivocators_are_slashed_under_byzantine_validators` requires that such comparisons took place.
