# Testing with outside clients

## Problem

Our own light client shares its types and constants with the node, so it cannot show that they are
Altair's. Lodestar needs BLS and mainnet's period of 8,192 slots, and the test must cross at least two
periods in a few minutes on two cores.

## A history that is cheap enough

| Option | Generation | Verdict |
| --- | --- | --- |
| Three full periods | About 5 min, at the 12 ms a slot measured earlier | Too slow |
| Commit a generated history | None | Not built: tens of megabytes, stale after each format change |
| A shorter period | | Not built: it would test a different protocol |
| No blocks in the middle 7,680 slots of each period (chosen) | 15 to 20 s, including start-up and backfill | About 500 candidates a period. It also covers chunks without blocks, and finality that resumes |

The cost of the choice: the generator's stretch of low participation falls into a gap, so all
candidates have a supermajority. That criterion of the ranking is not compared with the specification.

## Comparing with `is_better_update`

A candidate needs the finalized header of its attested state, and the node serves no old states.
Exporting them from the generator would compare the state transition with itself. The test derives
finality from the source checkpoints of the votes in the blocks instead.

The first derivation required votes in three consecutive epochs. It chose the right candidate in every
period, but the wrong finalized header in period 0, whose best update directly follows the gap: the
last epoch before a gap is justified in an epoch without blocks. The plain Casper rule has no such case.

## Findings

- Lodestar, the specification, Prometheus and Schemathesis needed no change to the node.
- `updates` for the current period answered 503 for about 3 s on a joiner whose backfill was complete.
  The best update lay after the joiner's checkpoint, and its finalized header before it, so neither the
  chain nor the history could build it. The chain now publishes the update with that header's root, and
  the API reads the header from history. Giving the chain a history reader would have put disk reads on
  the head thread.
- The tests take 104 to 118 s. Most of that is the wait for a live block to be finalized at 1 s a slot,
  the shortest duration that `SECONDS_PER_SLOT` states exactly.
