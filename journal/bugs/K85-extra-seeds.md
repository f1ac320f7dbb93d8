# K85: simulator tests run extra seeds, and planted bugs get 96

A review of the tests found it. It breaks no promise, and is unchanged.

A test's fixed seeds always run and must pass. Extra seeds run only in addition, until a named fault has occurred, so they cannot hide a violation. Any change to a datagram changes a seed's run, so no seed can pin a bug.
The bugs of [K70](K70-lost-finalizing-block.md) to [K73](K73-adopted-floor-digest.md) therefore have tests without a seed. The count of 96 is the documented one, and the planted bugs were not rerun with 24.
