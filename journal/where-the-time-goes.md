# Where the time goes at the production load

## The question for separate machines

One machine of 32 cores holds about 250 nodes with a million validators, and a block then takes two hops. Only more machines show:

- whether 200 ms to the head and 400 ms to the full head hold under BLS at 10,000 nodes, where every hop checks a signature, and what a follower's aggregates cost;
- how long 500 joiners take when they fetch a million keys that genesis lacks;
- what a kill of a tenth, a partition across an upgrade and a late 15% cost at that size.

A run of 1,000 nodes comes first, to size the hosts and to find what would waste the large one.

After the first large run, two questions are left that one machine cannot answer:

- whether joiners that share a base state, and later turns for aggregators, remove the waits that it showed;
- whether the busy load works when a payload takes four hops.

For 0.7.0 the questions are:

- whether the scenario still passes its checks of heads, finality and readiness on hosts with 40 nodes each, after the fixes that make nodes wait more often;
- where a follower's and a joiner's time goes under those hosts' true messages, which one machine that also builds cannot show. About 500 nodes answer both;
- whether the full run passes after the changes for speed, and how far each figure then is from its limit.

## The third run

`scenarios/production/full.toml` on 976a4a02, with its 60 slots and `joiners_due`, on 250 hosts of 8 cores. **It passed,** no sample of a head is missing, and heads were equal 1.0 slots after the heal.
The hypervisor took nothing from the median host and at most 6% from any, against 2% and 43% at the p99 in the second run. So **a part of each gain is the hosts',** and this run cannot say how much.

Three more things differ from the second run. The history has chain version 3, so the run's upgrade changes no rule. The joiners' data was on a second volume of each host, since the first is too small for the nodes' disk reserve;
the eight hosts with the whole history were at that reserve. The records were checked with the [corrected deadline](bugs/F806-production-deadline-after-the-run.md) of 5cc8313a, which no run could meet before.

| Phase | Limit: median; p99 | Half | 90% | p99 | Last | Second run's half; p99 | Up to the 90%, on average | The slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Block to head, steady, ms | 58; 84 | 109 | 153 | 174 | 214 | 129; 289 | Links 68, queues and tunnels 23, relays' checks 6, import 6; 3.9 hops | Longer paths: links 125, in 5.5 hops |
| The same as the join starts | 58; 84 | 122 | 165 | 195 | 267 | 130; 269 | 78, 23, 8, 6 | Links 117, import 47 |
| At the join's peak | 58; 84 | 118 | 181 | 269 | 1,327 | 198; 807 | 70, 24, 6, 12 | Busy hosts: import 253, and 72% are on a tenth of the hosts |
| In the partition | 12; 74 | 60 | 191 | 281 | 619 | 127; 378 | 37, 19, 5, 11 | Import 180 |
| Healed | 58; 84 | 120 | 175 | 381 | 957 | 141; 297 | 72, 24, 6, 9 | Import 220, queues 103. Slot 36, two slots after the heal and with a burst of exits, has a p99 of 596; the others have 157 to 268 |
| Reveal to full head, steady, ms | 115; 168 | 233 | 265 | 292 | 326 | 360; 501 | The key's links 68, queues 6, decryption and fsync 3, waiting for the PTC 150 | The PTC, 204 |
| The same as the join starts | 115; 168 | 233 | 267 | 295 | 342 | 383; 495 | 68, 5, 3, 152 | The key's links, 113 |
| At the join's peak | 115; 168 | 261 | 313 | 349 | 2,017 | 378; 3,322 | 71, 2, 7, 175 | The PTC, 278, nearly all in two slots. The two payloads of 2 MB were stored after 224 ms at the p99 |
| Healed | 115; 168 | 236 | 278 | 300 | 358 | 312; 426 | 71, 1, 3, 158 | The PTC, 204 |
| Joiner's start to its checkpoint, s | 5 | 16 | 47 | 82 | 106 | 18; 132 | Medians: 7 CPU s, 0.6 s queued for a core, 70 MB received | Waiting for others: those that started before the kill are the slower, 48 s against 20 at the 90% |
| To the head, s | 7 | 29 | 74 | 105 | 126 | 41; 167 | 12 s and 20 CPU s after the checkpoint | The same, and the 50 that were killed |
| To verified history, s | 53 | 83 | 120 | 136 | 152 | 97; 169 | 50 s and 23 CPU s after the head, for 345 MB | The same |

| Median host, percent | Nodes and launcher | Kernel | Hypervisor | Idle for the disk | Idle |
| --- | --- | --- | --- | --- | --- |
| Steady | 7 | 3 | 0 | 0 | 90 |
| The join's peak | 17 | 13 | 0 | 0 | 70 |
| Partition | 9 | 6 | 0 | 0 | 85 |
| Healed | 8 | 4 | 0 | 0 | 88 |

The median follower took 192 ms of CPU time a slot over the run, against 349: verification 40, network 71, head 42. In four steady slots, the twelve followers of one host took 128 to 158 ms.
The median node with validators took 340, of which 144 for verification, since those nodes now [relay the aggregates](follower-cost.md). On that host they verified 360 to 750 signatures a slot, and the followers 196.
A follower held 268 MiB. Joiners peaked at 429 MiB at the median and 459 at most, of 507. Old reads had a p99 of 25 ms for blocks and 32 for payloads.

### What stands in the way

| Figure | Target | Obstacle, and its measurement |
| --- | --- | --- |
| Block to head, steady: 174 | 168 | No longer the cores. The slowest 1% spend 125 ms on links, against a bound of 81, and 35 in queues. That needs shorter paths, which was not tried |
| The same at the peak: 269 | 168 | Single busy hosts. Their imports take 253 ms, against 6. Joiners that have just reached the head are not counted apart, so their part is unknown |
| The same after the heal: 381 | 168 | One slot, which was not profiled |
| Reveal to full head: 292 steady, 349 at the peak | 336 | Met outside the peak. The PTC's wait is 150 ms and 175 at the peak, against about 60. The sums still pass a collector and several hops that each check a pairing |
| Joiner to head: 105 s | 30 from its first peer | The checkpoint. At the p99 it takes 82 s, but only 14 CPU s, and 155 MB against a median of 70. Four home uplinks seed up to three base states, twelve peers forge pieces, and one holder is killed. Which of them costs the time was not traced. The build also had [F910](bugs/F910-started-holder-refuses-checkpoints.md) |
| Joiner to verified: 136 s | 106 | The same wait. From its head, the median joiner needs 50 s, which is the bandwidth bound |
| Joiner's CPU time: about 50 s | 20 | [Deposits' proofs, payloads' signatures and the keys](joiner-cost.md#what-remains) need 13 to 18 s of curve arithmetic for the oldest checkpoint. The figure includes the link emulation, the live chain and serving other joiners |
| Joiner's peak: 429 MiB | 400 | [The keys, their hints and the states of forward sync](joiner-cost.md#changes) |
| Follower: 192 ms | 150 | Met in steady slots on the sampled host. The rest is the run's faults, and [cold wake-ups](follower-cost.md#where-it-goes) |

### Two rehearsals

Each ran the same schedule on 14 hosts, with 20 joiners and two holders. The hosts were others each time, so they compare only roughly. Both passed, the second with the corrected deadline.

| p50 / p99 | bbe4e4de, before the changes: 35 nodes a host, 147,424 slots of history | 8fa2c5d3, dev profile: 40 a host, the whole history, an upgrade from version 2 to 3 |
| --- | --- | --- |
| Block to head, steady; at the peak, ms | 108 / 162; 105 / 376 | 83 / 142; 78 / 155 |
| Reveal to full head, the same | 217 / 278; 216 / 320 | 197 / 261; 214 / 303 |
| Joiner's start to head, s | 19 / 83 | 16 / 28 |
| Follower; node with validators, median CPU ms a slot | 265; 312 | 141; 191 |
| Joiner's peak, median and largest MiB | 438, 486 | 411, 424 |

The [paired runs on one machine](follower-cost.md#results) credit the code with 10 to 13% of a follower's time, so most of that row's difference is probably the hosts'.

### On idle cores

`scenarios/production/one-machine.toml` on f46b1467 passed, once, with nothing else on the 32 cores. The column of 0.6.0 is one earlier run with a history of version 2, so the two did not alternate.

| p99 over the run, unless stated | 0.6.0 | 0.7.0 | Limit |
| --- | --- | --- | --- |
| Block to head, ms | 123 | 128; 121 in the steady slots | 84 |
| Reveal to full head, ms | 218 | 256; 219 in the steady slots | 168 |
| Joiner to head, s | 20 | 16 | 7 |
| Joiner to verified, s | 94 | 94, the killed one; 57 at the median | 44 |
| Joiner's CPU s, median | 45 | 24: 6 to the checkpoint, 6 to the head, 12 for the backfill | |
| Follower's CPU ms a slot, median | 186 | 128 | About 60 |
| Joiner's peak, MiB | 485 | 435 | |

**With idle cores the heads gained nothing, and the full head may have lost,** as [smaller runs](follower-cost.md#results) also suggest. The relay's changes pay only where nodes share cores.
A joiner takes twice the CPU time among 10,000 nodes that it takes here, and three times between its checkpoint and its head. That was not traced.

Release builds also alternated three times on four reserved cores, with 24 nodes on emulated links, 300,000 validators under BLS, chain version 1 and 18 slots of 6 s:

| | 0.6.0 | f46b1467 |
| --- | --- | --- |
| Block to head, p99 ms | 105, 107, 106 | 111, 105, 103 |
| Reveal to full head, p99 ms | 170, 169, 174 | **380**, 170, 173 |
| Follower, median CPU ms a slot | 76, 76, 86 | 65, 69, 74 |
| Node with validators, the same | 83, 82, 93 | 86, 93, 94 |

The 380 ms did not repeat, and that run's records are gone. The guess was a node outside the PTC's backbone that had waited for its timeout of 250 ms. Two further measurements do not support it:

| Reveal to full head, ms | 0.6.0 | 65046916 |
| --- | --- | --- |
| 24 processes on three reserved cores, 16,384 validators, 45 slots, alternating: p50; p99; the slowest | 165; 219; 229, 140; 220; 247, 146; 197; 201 | 162; 217; 228, 131; 183; 209, 143; 207; 219 |
| `simulate-network` with 24 nodes, 12 seeds of 12 slots: the slowest | 201 | 208 |
| The same with 60 nodes | 213 | 217 |

With 60 idle virtual nodes, the backbone costs about 5 ms of the median and 7 of the p99. A fourth run on processes had six slots of up to 2.7 s, all in the payload's import, while 27 GB were copied on the same disk.
A stalled fsync would thus fit the 380 ms as well.

## The second run

`scenarios/production/full.toml` on 64ba721e, on 250 other hosts of the same size. The hypervisor took 2% of a host at the median and 43% at the p99, against 7% and 54%, so **a part of each gain is the hosts'.**
The build adds [spans](checkpoint-spans.md), [later turns for aggregators](vote-aggregation.md), [F610](bugs/F610-dead-collector-route.md), [F611](bugs/F611-repairs-congest-a-shared-queue.md) and a [faster epoch transition](epoch-transition.md).
**It failed its scenario:** two joiners [exceeded their memory limit](bugs/F683-joiner-exceeds-its-memory-limit.md), and eleven [banned honest peers](bugs/F681-joiner-bans-sources-of-a-late-signature.md), of which one never reached its head.
No check of heads, finality, signatures or history failed, and heads were equal 0.6 slots after the heal.

| Phase | Limit: median; p99 | Half | 90% | p99 | Last | First run's half; p99 | Up to the 90%, on average | The slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Block to head, steady, ms | 58; 84 | 129 | 190 | 289 | 774 | 155; 500 | Links 73, queues and tunnels 28, relays' checks 8, import 13 | Import 188 |
| The same as the join starts | 58; 84 | 130 | 184 | 269 | 903 | 155; 496 | 73, 28, 8, 14 | Import 168 |
| At the join's peak | 59; 84 | 198 | 395 | 807 | 10,231 | 321; 1,493 | 80, 37, 12, 77 | Import 1,014 |
| In the partition | 58; 74 | 127 | 217 | 378 | 1,111 | 219; 1,230 | 70, 29, 7, 14 | Import 277 |
| Healed | 59; 84 | 141 | 199 | 297 | 998 | 216; 823 | 78, 29, 8, 15 | Import 198 |
| Reveal to full head, steady, ms | 115; 168 | 360 | 418 | 501 | 1,277 | 346; 552 | The key's links 70, queues 12, decryption and fsync 6, waiting for the PTC 264 | The PTC, 448 |
| The same as the join starts | 112; 168 | 383 | 430 | 495 | 749 | 375; 716 | 71, 15, 5, 283 | The PTC, 370 |
| At the join's peak | 115; 168 | 378 | 1,262 | 3,322 | Never | 561; never | 72, 21, 34, 320 | The two payloads of 2 MB, stored after 1.1 s at the median and 5.1 at the p99; 39 samples are missing |
| Healed | 116; 168 | 312 | 362 | 426 | 800 | 441; 868 | 70, 10, 6, 219 | The PTC, 315 |
| Joiner's start to its checkpoint, s | 5 | 18 | 48 | 132 | Never | 80; 206 | 8 CPU s | Those that start while all boot nodes are down wait 36 s; then F681 |
| To the head, s | 7 | 41 | 98 | 167 | Never | 157; 377 | 19 s and 32 CPU s after the checkpoint | The same, and the 50 that were killed |
| To verified history, s | 53 | 97 | 146 | 169 | Never | 189; 369 | 52 s and 31 CPU s after the head | The same |

A follower took 349 ms of CPU time a slot, against 623: verification 120, network 133, head 79. It held 271 MiB. Old reads had a p99 of 54 ms for blocks and 72 for payloads, and 527 of 263,500 failed.
At the peak, the median host spent 30% in the nodes and 19% in the kernel.

Of the obstacles below, the third is gone, the fourth is halved, and the fifth fell to about 150 aggregates in one sampled slot. The first and the sixth are smaller. **The PTC's wait did not move,** although large votes now skip the collector.
On virtual time, with a core for each node, it is about 120 ms, and it grows to 290 when checks are eight times slower. Forwarding before the check is still untried.

A rehearsal with 1,000 nodes showed F610: after the kill, the wait stayed at 487 ms. It lost the four hosts of its hostile peers to full disks, and never showed F681.

**The [busy load](../docs/performance.md#the-busy-load)** at 1,000 nodes passed its checks, but its payloads of 10 MiB took 3.4 s to be stored at the median, and often missed the PTC's deadline. A host then has to pass
40 copies of 5 MB in each direction through one tunnel thread, which [the model](shared-queues.md) had predicted. So this test bed cannot show whether 1 s holds.

The brief's 6,000 processes were not run under BLS. The large runs used the budget, and at the same density the run would have measured the same shared cores.

## The first run

One run of `scenarios/production/full.toml` on an earlier rebase of 46032bfb's parent, with `recording.times`: 10,000 nodes on 250 virtual hosts of 8 cores, so five nodes share a core. The hosts share their
machines, and the hypervisor took 7% of a host at the median and 54% at the p99. Clocks agreed within about 1 ms. No promise was violated, and heads were equal 1.7 slots after the heal.
**The run failed its scenario,** since one of 500 joiners had not verified its history at the end.

| Phase | Limit: median; p99 | Half | 90% | p99 | Last | Up to the 90%, on average | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Block to head, steady, ms | 58; 84 | 155 | 243 | 500 | 1,505 | Links 77, queues and tunnels 36, relays' checks 11, import 26; 4.3 hops | Slower machines: 98% of the slowest 1% are on a tenth of the hosts, and spend 426 in the import |
| The same as the join starts | 58; 84 | 155 | 238 | 496 | 1,408 | 77, 37, 10, 24 | The same, 100% |
| At the join's peak, with a tenth killed | 59; 84 | 321 | 707 | 1,493 | 4,986 | 85, 57, 22, 180 | Busy and slower machines, 89%; import 1,772 |
| In the partition, across the upgrade | 58; 74 | 219 | 567 | 1,230 | 6,012 | 75, 48, 13, 115 | The same, 99%; import 1,482 |
| Healed, with the late 15% restarting | 59; 84 | 216 | 440 | 823 | 2,921 | 83, 51, 13, 77 | The same, 84%; import 876 |
| Reveal to full head, steady, ms | 115; 168 | 346 | 422 | 552 | 1,158 | The key's links 71, queues 15, decryption and fsync 8, waiting for the PTC 247 | Slower machines, 100% |
| The same as the join starts | 112; 168 | 375 | 462 | 716 | 1,243 | 74, 15, 8, 271 | The same, 100% |
| At the join's peak | 115; 168 | 561 | 5,881 | Never | Never | 74, 26, 28, 508 | A fault and more work: all in two slots, and 9,603 samples are missing. The run's two payloads of 2 MB took 7 s to be stored at the p99 |
| Healed | 116; 168 | 441 | 665 | 868 | 1,651 | 71, 18, 13, 339 | Waiting for the PTC, 758; 75% in two slots |
| Joiner's start to its checkpoint, s | 5 | 80 | 148 | 206 | 303 | Medians: computing 15%, receiving 7%, and the rest waiting for a holder | Waiting for others: 4 holders replay 65 checkpoints, and the boot nodes and one holder are down for 36 s |
| To the head, s | 7 | 157 | 266 | 377 | Never | Median 65 s after the checkpoint: 70 CPU s, 225 s of threads queued for a core, 32% of the link | More work: the two without a head had checkpoints over 60 epochs old, and imported 3 to 26 slots a second |
| To verified history, s | 53 | 189 | 260 | 369 | Never | Median 48 s after the head: 29 CPU s, 36% of the link | Waiting for the checkpoint and the head |

| Median host, percent | Nodes and launcher | Kernel, mostly packets | Hypervisor | Idle for the disk | Idle |
| --- | --- | --- | --- | --- | --- |
| Steady | 14 | 7 | 4 | 0 | 75 |
| The join's peak | 44 | 19 | 8 | 0 | 29 |
| Partition | 52 | 15 | 5 | 0 | 28 |
| Healed | 20 | 12 | 8 | 0 | 60 |

A follower took 354 ms of CPU time a slot in slots 1 to 9, and 623 over the run: verification 286, network 182, head 129. It held 276 MiB. The targets are 150 ms and 256 MiB.
Old reads had a p99 of 157 ms for blocks and 195 for payloads, and 90 of 263,410 failed. No share became complete, since the history has no old blocks.

**How the limits are counted.** A block needs the least link delay through any relays, which the report computes for each sample, and 3 ms of import. A full head needs that delay twice, for the key and for
the votes, and 6 ms; that is an estimate. A checkpoint is 62 MB at 100 Mbit/s, and the head adds 2 s for the keys and blocks. The history's limit is 500 times 333 MB over all honest uplinks. The steps are
measured along each message's own path. They add up to a few ms more than the latency, since a proposer sends before it imports. The joiners' shares leave out the 50 that were killed.

## What stood in the way after the first run

Nothing is within twice its limit.

1. **The test bed's cores.** All 40 nodes of a host import in the same instant. In slots 2 to 13, the import took 14 ms (p99 87) on the half of the hosts with the least stolen time, and 77 ms (p99 644) on the worst tenth.
   It takes 5 to 6.5 ms on an idle core. Only nodes with cores of their own can show whether 200 ms hold.
2. **The PTC's votes,** 247 ms against about 60. They pass a collector and then four more hops, and each hop checks a pairing before it forwards. Untried: fewer hops for the sums, and forwarding within a peer's budget before the check.
3. **Checkpoints come from four nodes.** Joiners mostly wait. Untried: all joiners of 32 epochs share one snapshot, which they pass to each other, and replay the rest themselves.
4. **A joiner's sync costs 70 CPU s,** beside its backfill and the live gossip, and writes 838 MB. It has one block request in flight. Untried: no vote verification and no backfill until the head is near.
5. **About 400 aggregates a slot** on the sampled followers, where 190 were expected. Probably each late voter publishes its own vote before the aggregator's next turn.
6. **Payloads of 2 MB after a kill.** Not profiled. At 1,000 nodes, counters showed hundreds of shard queries a slot on busy hosts.

## Four rehearsals with 1,000 nodes

Each had 41 nodes on 5 cores, on other hosts each time, so they compare only roughly.

| Build | Result |
| --- | --- |
| dceb1605 | Collapsed at the start, and stayed so: 1.2 CPU s a slot, 15 s to the head. Presence after the outage made aggregators late, every voter flooded its own vote, and without a visible majority presence went on. Blocks queued behind votes |
| Voters publish one sum; presence keys are summed by difference; votes are verified on their own thread | Still collapsed, with 835 presence messages a slot. The guess that key sums were the cost was wrong: signatures that differ in head or digest cannot merge, so their number followed the nodes |
| Also sampled presence, and a vote queue by urgency | Recovered within three slots. Steady: 129 ms to the head, 160 ms a slot. After the kill, the nonce relay's 450 requests a slot kept hosts 80 to 99% busy until the end |
| Also a relay to three peers a tick | 36 to 187 requests a slot, but hosts were saturated all the same, mostly by verification, and the heal took 7.7 slots, which violates P5. So the full run got 8 cores a host |

The full run also has later turns for backups and voters under a backlog, which were not measured by themselves. Sampling first left a deciding validator out for up to 206 slots, which a tester found; its chance now rises while rounds have capacity.
At the full run's start, presence still filled the sampled host for two minutes, with 688 messages a slot. The checker took over ten minutes for 10,000 nodes, until one scan of the plan left its inner loop.
