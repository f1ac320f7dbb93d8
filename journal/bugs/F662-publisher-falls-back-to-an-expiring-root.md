# F662: A publisher fell back to a root that then expired

**Found by** an independent model-run test under faults, with a withdrawal delay of 8 epochs. A restarted publisher exited with "trusted checkpoint is too old".

**Cause.** Its nodes answered 503 for the bootstrap of the stored root, so it started from the older `--trusted-root`, and never tried the stored one again.

**Fix.** While the shared follower is before the stored root, each round asks for that root first. Only the expiry of a follower at or after it ends the process.

**Cost.** One more request for each node and slot during such a fallback.

**Test.** `expiry_of_the_root_that_stands_in_for_the_stored_one_does_not_end_a_publisher`.
