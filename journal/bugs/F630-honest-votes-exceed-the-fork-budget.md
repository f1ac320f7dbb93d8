# F630: honest votes exceeded the fork budget

Without any flooder, followers among 1,000 to 10,000 nodes counted 5 to 8 refused regenerations a slot, and as many dropped votes.

**The wrong guess** was that votes named old heads whose states had left the cache. No state was involved. A relayed aggregate with few signers is *unusual* if it is over four slots old, or names an old block. Its signature check was charged
as 8 slots to the gossip *regeneration* budget, which shrinks with the registry: with 2,000,000 validators it covered 7 such votes a slot. Each further one was counted as a refused regeneration.

A log of each unusual vote showed two honest sources: the votes that a restarted node casts for its downtime, and those of a partition's smaller side just after the heal. Both need small stakers that are spread over many subnets,
which small test networks lack. Late voters caused none. The large runs had such restarts and a heal, but did not record when the counters rose, so their cause is an inference.

Repair delivered the dropped votes, so no node kept other messages. But they arrived later, and they left no budget for a relayed block whose parent's state had to be replayed.

**Fix.** Unusual votes have their own token bucket, of 1,024 votes and 16 a slot, and are verified in batches.

| Option | Why not |
| --- | --- |
| Exempt every first vote of a signer | A fifth of the stake has 1,875 of them a slot, which made the flood of old votes cost seven times the usual CPU time |
| Raise the age of a usual vote to the 16 slots that a restart can cast | It misses the heal, and frees a quarter of that flood |

With 300,000 validators and eight small stakers that were down for 8 slots, each follower dropped 7 votes before, and none after (one run each). The flood of old votes costs what it did: under BLS with 1 s slots,
a follower took 129 and 139 ms a slot before, and 127 and 136 after (dev profile, 48 slots with the first burst). Without a flood it took 59, so both are over twice that.

**Test.** `relayed_votes_for_old_blocks_are_budgeted_and_repair_delivers_the_others`.
