# F13: sync votes get an honest node banned after a partition of over a period

An independent test of the core found it. The sides of the partition had selected different sync committees, and after the heal the
majority banned the minority's node for its sync votes.

`SyncPool::insert` verified a vote against the committee of the node's head. It rejected a failure once that committee was finalized, but the
sender need not have that finality.

A sync vote now waits for its block, as other votes do. It is ignored unverified if that block's chain has another committee than the head's, and
otherwise a bad signature is always rejected. Excusing only unknown blocks would not do: a member of one side's committee could sign the other
side's block, and have an honest node forward it.

Cost: a sync vote that arrives before its block is forwarded after that block.

Tests: `crates/protocol/src/votes/sync_vote_tests.rs`. The rerun had no ban, and equal heads 0.3 slots after the heal.
