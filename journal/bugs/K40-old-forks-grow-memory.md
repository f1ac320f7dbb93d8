# K40: forks of old blocks grow fork choice without a bound (fixed)

The project's own measurements listed it. While finality stalls, validators that sign one fork of a much older block in each slot added up to 5 MiB a day.

**Cause.** Fork choice folded by intervals of slots, and kept every block with a parent or child in another interval. Forks with old slots could also make one interval as large as the stall, and each message unfolded it.

**Fix.** Folding follows the tree instead of the slots: see [clusters](../unfinalized-memory.md#clusters).

**Cost.** The table has one more entry for each folded block. Summaries have version 5, so the first start on a long unfinalized chain rebuilds its summary. A fork of a random old block takes fork choice about 7 to 12 ms, since it unfolds and folds again.

**Tests.** `forks_of_old_blocks_leave_memory`, which was expected to fail, and `forks_of_random_old_blocks_leave_memory`. Before the fix, forks of genesis left 13,049 blocks in memory after 12,000 slots.
On processes, a stall of 2,500 slots with a flood of stale forks and a restart passed the checker. A node folded and unfolded in it, but that is too short to show the growth.

## An earlier attempt

[unfinalized-memory.md](../unfinalized-memory.md#forks-of-old-blocks) names a fix that had not been tried: keep only the best of a node's children without weight in memory. An experiment measured the most that it can save. Each fold dropped
every old leaf without weight that had such a sibling with a higher root, and did not even store it. Blocks in memory, in `tests/rule/old_forks.rs`:

| The fork's parent | 15,000 slots | 30,000 | 60,000 |
| --- | --- | --- | --- |
| Genesis, before | 11,594 | 26,488 | 56,560 |
| Genesis, with only the best child | 1,354 | 1,144 | 1,264 |
| The block at half the slot, before | 17,049 | 39,439 | 84,503 |
| The block at half the slot, with only the best child | 11,929 | 26,767 | 56,855 |

So it bounds forks of one parent, and the journal was wrong to call it a bound: an attacker takes another parent each time, and each fork is its parent's best. The change was not kept.

A bound has to move such a fork out of memory together with its parent, and bring it back when a descent without weight reaches that parent. A fork that had a vote while its interval was folded is then part of that interval's
records. Unfolding an interval would bring back its forks, their parents' intervals, and so on, so the peak would remain. That needs a tree whose nodes are paged one by one, in place of folding.

A fixed number of such forks was considered again, since the fork budget already lets nodes hold different ones. It bounds nothing while claimed heads and endorsed blocks are exempt, and without that exemption
the wait of [K24](K24-branch-without-votes-waits-for-allowance.md) would never end.
