# A joiner's CPU time and memory at the production load

The load is 1,000,000 active of 2,030,000 validators under BLS, 1,081,312 slots of records, a checkpoint 64 epochs old and a home link. The history has chain version 2.

## Result

Three runs of each release build, alternately. One holder shared the joiner's four cores. CPU time varied twofold with the machine's load, so only alternating runs compare.

| | 0.6.0 | 0.7.0 | Target |
| --- | --- | --- | --- |
| CPU seconds | 34.4 to 37.4 | 28.7 to 30.6 | 20, missed |
| Peak memory, MiB | 465 to 473 | 427 to 430 | 400, missed |
| Seconds to the head | 16.2 to 16.8 | 15.1 to 15.7 | 14, missed |
| Seconds until verified | 39.4 to 39.6 | 41.3 to 41.6 | 1.3 times about 35 |
| MB written | 1,209 to 1,254 | 1,050 to 1,095 | |
| Commits of the history | about 4,020 | about 205 | |
| Polls of the network thread | 70,000 | 38,000 | |

Verification ends 5% later, because the backfill [pauses for live data](bugs/F766-backfill-delays-first-head.md) and the link is then partly idle.
The checkpoint is there after 7.2 s, of which the holder's replay takes about 2.

Twenty joiners in a rehearsal with a development build peaked at 411 MiB at the median and 424 at most. They were verified after 1.27 bandwidth bounds at the median, 1.5 at the p90 and 2.15 at most.

## Changes

The figures here are single runs of development builds on a loaded machine. Those of the backfill come from 1,024 validators and three holders with home links, where the total fell from 25.4 to 15.1 CPU seconds.

- **Batched commits.** One sync covers many items. Commits fell from 3,959 to 124, and the workers' time from 9.1 to 4.4 s.
- **Polled history packets.** Both ends read history and its acknowledgements every 4 ms. Polls fell from 151,000 to 34,000, and the network thread's time from 9.2 to 5.6 s. The first version lost its share beside a TCP flow, so polling stops while the transfer competes in a full queue.
- **Committee weights.** Forward sync adds a committee's cached total instead of each voter's balance. That part of the import fell from 3.9 to 1.5 s. A cache of one entry would thrash between epochs, so it has eight.
- **Deferred history work.** While finality outruns the clock, a node does no replay, snapshot or scrub, and archives once for each chunk or after 500 ms. A longer delay failed a recovery test. The first detection was [wrong after a start](bugs/F910-started-holder-refuses-checkpoints.md).
- **Priorities.** The history's authentication runs at the priority of verification, and key hints at nice 5.
- **Memory.** The heap's peak fell from 420 to 373 MB. The single changes of [F683](bugs/F683-joiner-exceeds-its-memory-limit.md) were not measured separately.

Before, the largest parts of the heap were, in MiB: keys 90, the import's states 87, key hints 46, shufflings 39, the lookahead's states 30, the import queue 20, the span 19 and copies of committees 15.

## What remains

- About 16,000 proofs of deposits at 0.5 to 0.75 ms each: 8 to 12 s for the oldest checkpoint.
- The signatures of 8,192 payloads: about 3 s.
- The keys' square roots: 2.1 to 3.3 s.
- Two transitions for each block, one of them in the lookahead.

## Options that were not taken

- **Skipping the proofs of covered deposits.** A rogue key could then enter the registry unchecked, which weakens a promise.
- **Hashing to G2 in AVX-512 lanes.** Every verdict on a signature is to come from blst. It was never measured.
- **Schnorr proofs of possession, and a single transition.** Neither was built.
