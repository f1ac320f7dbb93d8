# One mechanism for repair and catching up

## Problem

A node must recover from a lost gossip message, a partition, a restart and a week offline. Clients
usually have separate range sync, parent lookup and payload lookup machines, and their hand-overs are
where they stall.

## Options

These were compared by reasoning, not built.

| Option | Result |
| --- | --- |
| Walk parents backwards from an unknown block | The whole gap is buffered unverified before the first import: unbounded memory without finality. |
| Blocks by slot range | Ambiguous on forks, which is exactly the partition case. |
| **Forward from the newest common root** (the requester names held roots, dense near its head) | Each block is imported as it arrives, on any fork, in constant memory. Chosen. |
| A separate catch-up mode without payloads | A second import path. Unnecessary once a block is imported without its parent's payload and fork choice holds it as unconnected. |

A status lists the *missing* payloads, not the stored ones: about 1% are withheld, so the list stays
short through thousands of unfinalized blocks.

Late votes make per-slot digests differ for a moment in most slots. With the signer count beside the
digest only the side that has fewer fetches first, which halves the transfers.

## The start-up gate

[Readiness from evidence of stake](readiness.md) has replaced the gate.

First draft: open when the first three peers are drained. Three fast peers with old disks, or liars
that claim nothing, would then override an honest fourth that is still delivering. Now every peer that
answered within the window holds the gate while blocks or payloads keep arriving.

A timed-out claim does not count as an answer. Otherwise a node whose only honest peer is slow would
open on a stale disk.

The finality floor is raised only once the gate is open, so that a chain which a hostile peer feeds to
a starting node is never written to the keys directory.

## What real machines showed

| Observation | Cause | Change | Result |
| --- | --- | --- | --- |
| 56 vote fetches and 1,047 status requests on one node in 8 slots, at 1,000 nodes | Mostly the full exchange before the first votes. Late votes also made the current slot's digests differ, and each repair was announced. | No repair of the current slot while the counts differ by under 1/16 | 120 status requests in 14 slots and no vote fetch on a node of the next run. The runs differ in hardware too. |
| Heads equal 2.39 slots after a heal, with 100 nodes and 2 s slots | 16 payloads in one response outlasted the straggler delay of 167 ms, so other peers were asked for the same ones. The duplicates are inferred, not counted. | 4 payloads a request from up to 5 peers; the delay grows with the size and with earlier stragglers | 1.0 slots for both heals. The redial change of [dissemination.md](dissemination.md) and a third core per host came at the same time, so the gain is not this change's alone. |

The first version of that backoff also applied to block fetches. An existing test caught that silent peers
could then delay a block more than three times as long, so blocks keep the fixed delay.

## The gate beside a flood

`floods/unknown-blocks` once reported nothing for 100 slots. Its logs were gone, and five more runs, four of them with
a delayed start, did not repeat it. They showed the mechanism: each orphan block in a peer's gossip became a fetch from
that peer, which therefore was never drained unless its first status came before its first orphan. If both honest nodes
lose that race to peers that are already synced, the timeout of 60 s applies. `floods/false-status` has no race: the
old gate opened at slot 97, the new one before slot 7.

| Option | Result |
| --- | --- |
| Shorten the timeout again | Brings back the mass-join violation. |
| Disregard a peer that refuses a block it named | Honest peers do that after pruning, and a liar can stay silent instead. |
| Only statuses make claims while the gate is closed (chosen) | Removes this cause. A liar can still use its status. |
| Let the node's own head decide (chosen) | A head from the start slot or later is as new as any peer's was at the start, so 5 s are safe. |

The second rule also closed two holes, found by reading. One drained peer that claimed to be synced cut the timeout
to 5 s however old the head was; now it is cut only to the head's age. And a joiner whose peers were all unsynced
joiners opened after one slot, and then passed for synced; now it waits an eighth of its head's age for a synced peer.
A network that restarts as a whole pays that eighth.

## Payloads that a peer lacks and does not list

Each status restarted the search from the oldest missing payload, at one round trip per 4. With 400 lost payloads of an
old fork and time for 48 requests a slot, the node never reached those of its peer's head. Now only payloads that the
status implies are requested without a limit. The others get 16 misses a round, and the next round continues after them.
A longer list in the status would only move the limit.

## Blocks that were downloaded many times

The first guess was concurrent requests: peers have different heads, so two requests for different targets, and
their stragglers, return the same 64 blocks. Allowing one request while far behind gained nothing measurable by itself.
A trace showed runs of responses that were entirely known. The request named ancestors of the *head*, which stays at the
checkpoint until payloads arrive, so for every orphaned leaf the server started again from there. It now also names
ancestors of the newest leaf, starting at the target's slot.

Three joiners of about 1,000 unfinalized blocks from four peers, with 300,000 validators and 100 ms slots, on a loaded
machine, one run each. The counts are `cassowary_chain_blocks_total` after about 1,250 imported blocks.

| Version | Blocks received again |
| --- | --- |
| Before | 1,548 to 2,194 |
| One request at a time | 2,676 to 4,484, at a higher load and so with more orphans |
| Also the ancestors of the newest leaf | 2 to 30. The first head came after 3.8 to 4.5 s, against 6.0 to 7.1 s before. |

## A timeout after a heal

In `links` 101057 heads differed for 19.9 s after the links returned. A fetch that was lost just before the heal held
its peer for the 12 s timeout, and its failure then discarded the status that had arrived meanwhile, so the node waited for
the next one. The timeout now keeps a newer status, or asks for one at once. The longest disagreement in the 1,200 seeds
from 100000 is then 12.0 s, in seed 101124, where a partition heals just after the slot's status exchange.

## A heal under a flood of equivocations

The independent check cut a network for 7 s while validators with 14% of the stake flooded one side with conflicting
blocks. Heads were equal 20.8, 7.0 and 2.1 slots of 600 ms after the heals. The project's own scenarios had missed it,
because their hostile peers reach both sides of a partition.

A peer was asked for payloads and votes only once it had no block target left. Each status lists up to 63 leaves, and each
vote can name another, so the list never emptied: nodes imported 150 to 200 conflicting blocks in 5 s, while the ten honest
blocks of the other side stayed unconnected without their payloads.

The chain of a peer's head now comes first, and peers with such work get the free request slots first. Other leaves, other
payloads and votes take turns. Putting the other leaves strictly last was rejected, since equivocating votes keep the vote
digests different and would starve the leaves in turn. With five nodes on a loaded machine, one of three heals had taken 3.4
slots; seven heals then took at most 0.63.

## A slow clock at a start

The independent check restarted a node with old data and keys directories while its clock was 40 slots behind. It proposed
three slots a second time, and three honest validators were slashed. The honest peers' blocks were in its future, so their
claims could not be drained. A peer that had just restarted on an old disk was drained at once, and 5 s later the other claims
timed out. "Nothing for the start slot or earlier" did not help, since the start slot came from the slow clock.

| Option | Result |
| --- | --- |
| A peer with a later clock never counts as drained | Fails when two nodes share a host, and so its clock. |
| Take the start slot from the peers' clocks | One false status would silence a node for good. |
| Wait while most peers report a later slot | Any sybil majority could block a start for free. |
| The same, if one of them has also delivered a signed future block (chosen) | The attack needs a majority and a validator's key. |

The first version counted one slot of difference. A second reading showed that a lag of a fraction of a slot then blocks a
start, because regular statuses are sent at 10/12 of a slot. It now takes two.

`scenarios/slow-clock-restart.toml` has 275 violations without the rule and none with it. Its first two drafts passed on the
faulty code: the short timeout needs a drained peer, and a restored head that is no older than the slow clock.

Left: a clock that is corrected before the node has noticed leaves the early start slot in place. The node then signs only from the
true current slot on, but may vote in the epoch in which it really started.

## One scheduler in place of the special cases

The sections above describe release 0.3.0 (commit 115c420). Each fix had added a rule: three straggler factors, a quota for slow
peers, a preferred peer, a far-behind mode, turns among kinds of data, four classes of payloads with their budgets, and three serving
limits per slot. Four defects were left:

| Defect | Cause |
| --- | --- |
| A partition of 5,400 slots healed in up to 6 slots on an idle machine | A peer was served 32 MiB a slot |
| Behind peers that upload at 1 Mbit/s, a node never got a finalized block | The timeout covered a whole response of 256 blocks |
| Four identities made a node refuse everyone | The serving budget went to whoever asked first |
| A restart took up to 243 s beside a peer that signs old forks | The start waited for every fork. Readiness now rests on stake, and forks have their own requests |

The replacement has five lanes and one scheduler. These options were compared by reasoning, unless they have numbers:

| Question | Rejected | Chosen |
| --- | --- | --- |
| When to repeat a request elsewhere | A fixed delay repeats everything on a slow link. The asked peer's own response time lets it stretch the delay without end. A mean over all peers can be driven up in the same way. | Twice the response time of the peer that *would take over*. Nobody can lengthen the time that it gets itself. |
| A peer that sends a byte before each timeout | A deadline for the whole response, which was the defect | Cancel an overdue fetch only when another needs its place. The cancelled peer's time rises, so slow peers stop cancelling each other. |
| Priority of the head over forks | One request per peer, with turns | A request per lane, so there is no priority to get wrong |
| Bytes in the server | Holding them in the fair budget. Identities that never read then keep the new peers' half, and a restarted node is a new peer. | A limit per peer only. The transport bounds the total, and drops its slowest reader. |

The tests in `sync/tests` put one node behind a link on virtual time, with a round trip of 100 ms. The first version failed three of them.

| Test | First version | Change | Result |
| --- | --- | --- | --- |
| 12 of 13 peers answer with one item, just before it is overdue | 82.5 s: they all counted as proven, and the honest peer got a thirteenth of the time | Only peers with half of the best rate count as proven | 78.5 s. The guess was wrong: each slow peer was the best so far, which delayed the trial of the next |
| | | A proven peer must also be fast in absolute terms | Under 24 s |
| A link of 2 KB/s, 16 peers | 1.94 times the needed bytes | First requests of 2 payloads, not 4, and sizes from the measured rate, not by doubling | Less than 4 blocks and payloads wasted for each peer |
| 600 payloads from one peer at 100 Mbit/s, bound 6.3 s | 8.6 s after those changes | None. Equal payloads made four responses end together, so the link idled for a round trip. The test now has unequal sizes | Under 7.9 s |

On real processes, the partition of 5,400 slots healed in 0.54 slots, with 1,082 MiB served and no refusal. The restart beside old forks took
0.36 to 0.55 s.

Progress timeouts broke something that was not expected: backfill had relied on the deadline to get its requests back from trickling
peers. It now cancels them itself, and doubles a peer's time after each expiry.

## Heals without a full exchange

While votes were missing, a node exchanged a status with every peer in every slot, and announced each fetch to all of them, up to six
times a slot. That is gone. Unanswered requests are repeated, so the links across a partition are already being probed when it heals, and
announcements to 4 peers spread the chain. Only 4 new peers a slot get a status at once. A test requires the same number of requests for
12 and for 48 returning peers.

`scenarios/one-machine/heal.toml` on an 8-core AMD EPYC VM, in ms of CPU time for a node and slot. The threads' shares are means from `perf`, and the
network thread's include the emulation of the links. The transport changed at the same time, so the gain is not this change's alone.

| Build | Follower, median over the run | The heal's slot | Its head thread; network thread |
| --- | --- | --- | --- |
| 0.3.0 | 44 | 160 in the busiest slot, from the host's load | not profiled |
| 161300e: QUIC and this change | 53 | 102 | 19; 81 |
| 8ea1e70: also payload stripes, vote collection and other network changes | 79 and 73 | 147 | 21; 124 |

The last row misses the limits of 60 and 120 ms. The head thread takes 8 to 11 ms in an ordinary slot in both builds, so the increase is the network
thread's. Its cause was not isolated.

## Three tests that had been loosened

Two rows of the table of `sync/tests` above ended with a changed test, and a third test lost an assertion of release 0.3.0. All three are strict again. Each change
below was measured alone, on virtual time.

| Test | Before | Change | After |
| --- | --- | --- | --- |
| 600 equal payloads from one peer, limit 1.25 times the link's time | 1.38 | A request beside others is up to half smaller, at random, so that responses end at different times | 1.16; 1.18 with 16 peers; 1.16 and 1.21 with unequal payloads |
| A link of 2 KB/s and 16 peers, limit 1.5 times the needed bytes | 1.54 | A peer's first request asks for other data than the overdue one | 1.54. A wrong guess: the waste was repeated blocks and cancelled transfers, not repeated payloads. Removed |
| | | A peer's first response time, in any class, is its estimate in the others | 1.45 |
| A timeout keeps a later status | The node asked for a new status | A fetch records that its peer has claimed the data again | No round trip |

The remaining waste on the slow link is the price of trying each unknown peer after a second, which the test with a hostile majority requires.

## Votes that a flood left on only some nodes

In `pauses/old-votes`, digests were still different at the end of a pause of 6 slots. Each old block has its own shuffling, and the gossip budget
pays for two shuffles in a slot of 600 ms. Fetched votes were charged to that budget too, and were imported slot by slot. One slot's votes name more
shufflings than the five that are cached, so every slot paid for each of them again.

Fetched votes now have their own budget, and a response is imported by target checkpoint. Sharing the budget of requested blocks was rejected, since a
vote flood would then delay a heal. The two changes were measured only together.

| Build, on an 8-core VM | Slots until the digests are equal, in four pauses | CPU time a slot |
| --- | --- | --- |
| Before | One pause ends with three digests on four nodes | 94 ms, release profile |
| After | 0.2 in each | 103 ms, dev profile |

## A heal whose setup failed

A reproduction runs an even partition with slots of 100 ms, kills all nodes, and restarts them with long slots before it heals. Once, under load, they never became current.
A delay of 0.5 s between the kills and the restart repeats that, and the same run without it passes. The restart is then more than four slots after the last record,
so it is not quick, and each side logs that it waits for more than half of the stake. That is the intended answer: exactly half cannot tell this from a restore. Nothing was changed.

## What a heal costs above the network

`scenarios/one-machine/heal.toml` on an 8-core AMD EPYC VM, with each thread's CPU time and a sample of 17 nodes' counters read in every slot. Each row is one run. Counts are per node in the heal's slot,
for the minority; the majority.

| Build | Status requests | Vote fetches | Head thread, ms | Status requests in the partition's last slot |
| --- | --- | --- | --- | --- |
| Before | 13.8; 16.5 | 4.6; 4.8 | 25.1; 21.9 | 22.4; 16.2 |
| Fetched votes are announced only if they change the head | 9.0; 11.1 | 3.8; 3.6 | 19.6; 17.7 | 7.2; 3.0 |
| Also no repair of a slot's votes before 7/12 of it | 9.2; 10.5 | 2.6; 3.0 | 20.0; 17.4 | |

The first row's counts are from the dev profile, and its times from a release build under `perf`. The network changed between the first two rows as well. The last row is that change alone; it also lowered the
network thread from 123 to 115 and from 78 to 69 ms, and the requests for announced gossip from 7 or 8 to 3.

The guess had been duplicate fetches and state regeneration. An unloaded heal has neither: one block request, one to three payload requests, no regeneration. The cost was a feedback loop.
A few lost votes were fetched and announced to four peers, whose statuses showed other small differences.

Announcing blocks and payloads only if they change the head would save the majority about four more requests. It was not built: those announcements also reach the minority, which decides the heal's time.

### On saturated cores

With 100 nodes pinned to each core, one site a core, the heal's slot needs more than the core has. Responses then took longer than the fixed second after which a fetch was overdue.

| Build | Minority's payload requests; cancelled | Received in that slot | Heads equal after |
| --- | --- | --- | --- |
| Second row above | 10; 5.2 | 1.88 MB | 2.49 slots, which violates P5 |
| Third row, and the two changes below | 2.8; 0 | 1.17 MB | 0.9 slots |

That build also reconnects more slowly, so only the requests are these changes' own gain.

- A fetch is overdue after 8 round trips of a status, at most a third of a slot. A status is small, so its time shows the hosts' load and not the data's size. Doubling the delay with each repeat was
  rejected, because silent peers would then cost exponential time. A peer that has just answered is judged by its own round trip. For the others, the lower of the last two peers' counts.
  Two hostile peers can therefore raise what a false claim costs a current node from 1 s to 4 s.
- A block whose parent's payload was missing made the node ask every peer in turn. In a heal the blocks spread first, so that grew with the number of peers. It now asks the sender and three others.

### Announcements before the fsync

In `links` 14641599, a builder revealed each payload to a few nodes, and digests differed for four slots. A trace showed payloads moving one hop a slot, with the regular exchange. Since fsyncs
had become jobs, a node announced a fetched payload before it was durable, in a status that still listed it as missing. The announcement now waits for the fsync, as it does for other fetches.

### An ordinary slot

The head thread takes 8.5 to 9.7 ms in about 42 wake-ups, with cold caches. Its profile is flat, and nothing in it was changed.

| Work | ms |
| --- | --- |
| About 130 gossip messages: decoding, signatures, pools | 2.2 |
| Preparing the next slot | 1.0 |
| Importing the block and the payload | 0.8 |
| Selecting the head | 0.8 |
| Waking the network thread; waiting and timers | 0.6; 0.9 |
| Participation, duties, statuses | 1.3 |

### Result, with the network's changes

CPU time of a whole node in `heal.toml`, as means over a side, in one run of the release build. The limits are 60 ms, and 120 ms in a heal.

| Slot | Minority | Majority |
| --- | --- | --- |
| Ordinary | 46 | 46 |
| The one in which connections time out | 91 | 81 |
| The heal's; its head thread | 121; 21 | 85; 19 |

With 100 nodes on each core, the last three builds had equal heads after 0.9, 1.6 and 0.7 slots.
