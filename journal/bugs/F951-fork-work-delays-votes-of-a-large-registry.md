# F951: floods of forks delay votes with a large registry and short slots (likely cause fixed)

**Found by** [a run](../pushing-the-limits.md) with 2,030,000 registered validators and slots of 1 s, in which two fifths of the stake flooded forks and old votes during a stall. The two validator nodes voted on time in 212 and 209 of 230 slots,
and a block waited up to 1.3 s for its import. With slots of 3 s, on a faster host, the run passed.

**Likely cause.** The regeneration budgets shrink with the registry and the slot, but not below 128 slots for each of three origins, so that a heal makes progress. At that size, 37 are affordable in 1 s, and a stored state takes far longer to read than the 64 slots that it is charged.
That run had no profile, and its cores were shared with two flooders.

**Fix.** Fork work, from gossip and fetches together, now gets only what is affordable in each slot, which is an eighth of it. Fetched votes get another eighth. Later slots repay a step that cannot be interrupted.
That also spreads the fork budget's initial 256 blocks. The budget of a peer's head keeps its minimum, so its blocks arrive as before.

**Cost.** Where under 128 slots are affordable, forks and votes that need a replay arrive more slowly.

**Test.** `forks_and_their_votes_take_a_quarter_of_a_short_slot_with_a_large_registry` replaces the test that was expected to fail. It counts charged slots, not late votes.
The run with 2,030,000 validators was not repeated.

**On processes, the gain is small.** These runs had 1,000,000 validators, the stand-in scheme and the same floods, with two nodes and a builder on three cores. The build before is a release build, and the one after a dev build.

| Slot, and the flooders' cores | Before | After |
| --- | --- | --- |
| 500 ms, the nodes' | Passed | Not run |
| 250 ms, the nodes' | 286 and 290 of 320 votes on time | 283 and 286 |
| 250 ms, others; three alternating runs | One failed with 302, and two passed | All passed |
| A node's CPU ms a slot in those | 94 to 110 | 85 to 98 |

So most late votes came from flooders that took the nodes' cores, as may have happened in the first run too.
