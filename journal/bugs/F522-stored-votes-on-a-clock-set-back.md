# F522: A node whose clock was set back took stored votes for its answer (fixed)

Seed 1466 of `mixed-restore` found it. Under chain version 1, a node's clock lost two slots while it was down, without a reboot. It started beside 40% of the stake, fetched the majority's votes from
just before the partition, and reported. Its head was no older than its last one.

**Cause.** A matching marker let votes from peers' stores count, as if it vouched for the clock.

**Fix.** The marker has both clocks. If the system clock has lost half a slot to the boot clock, only gossiped votes count, as after a reboot. Taking the start slot from the boot clock instead
would make a node wait for hours after the correction of a fast clock.

**Test.** `node_whose_clock_was_set_back_since_its_marker_counts_no_stored_votes`.
