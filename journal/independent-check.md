# An independent check of the promises

The simulator and the devnet checker share their authors' assumptions: the simulator excuses a restore that they exclude. A model that had written none of the node therefore
checked it from outside, and treated each stated assumption as a suspected defect. All results and reviews here are model-labelled. The same model then wrote the two fixes below.

It found two avoidable ways to revert finality and get honest validators slashed. Both are fixed. Three cases still gave wrong answers. [Two were removed later](quick-restart.md), and [promises.md](../docs/promises.md) states the third.

A [second check](#the-second-check-on-separate-machines) ran on ten machines, with power loss. It has the current results.

## Method

A Python driver, which shares no code with the project and is not in the repository, creates a network with `cassowary genesis`. It runs 8 nodes with equal stake, each in its own network
namespace, and 2 builders. Blackhole rules in a router namespace make partitions. A preloaded library shifts clocks and delays fsyncs. A proxy kills a builder when it sends its seal key,
and passes the key to no node, to one, or to one that is killed too. Clients send 400 to 700 requests a second and follow each node's events. A second program checks their record.

| Promise | Check |
| --- | --- |
| P1 | Equal digests have equal heads. A full head's payload is served, with the same bytes everywhere. No payload is stored before its key has left the builder. |
| P2 | Status, checkpoints, the finalized header, the light-client update, both events and the metric never go back on a node. All checkpoints are on one chain, and each head descends from its own. |
| P3 | No verified range shrinks unless the data directory was replaced. A verified slot is served. |
| P4 | History records equal the final chain. Their header branches, and those of finality updates, verify. |
| P5 | Nodes that report a head agree within two slots (at least 1 s) after a heal, and never differ for longer while connected. |
| P6 | A first head is not older than the node's last or its peers' at its start. Nobody is slashed. No block of any fork is a double proposal or holds a double or surround vote. |
| P7 | Peak memory is within 256 MiB. |
| API | No 404 or empty list for data that the chain has. |
| Progress | Every validator resumes, and finality trails by two epochs again. No exit, ban, logged error or false `duplicate_keys`. |

The checker can fail. On release 0.3.0, restores beside stale peers revert finality on every route and get 138 of 512 validators slashed. In 28 partitions without a restart, its
light-client finality goes back in 15 events and 9 answers. Both runs have over a thousand false 404s.

## Defects found

| Steps, on commit 7049044 | Result | Fix, in commit 946c49f |
| --- | --- | --- |
| Two nodes are cut off across an epoch boundary and backed up. The partition heals for two slots. They are cut off again and restored. | The restart counts as quick. Finality reverts, and 7 validators are slashed for surround votes. | While its checkpoints lag, a quick restart needs evidence of over a third of the stake. |
| Five nodes are restored from `validator_keys.json` alone. | They take each other's presence for evidence and report the genesis block. Cut off, 38 validators are slashed. Without any partition, finality is 0 instead of 3 for ten slots. | Keys without a record are no evidence until their node has imported a block. |

Three tests in `protocol/tests/readiness` fail without the fixes.

## Repeat on the final build

19 runs of the release build of 0.4.0 with new seeds, four at a time on each of two 8-core machines: 2.0 million requests, 280,000 events, 90 heals, 151 replaced disks and 37 builders killed
between seal and key. Slots lasted 200 to 500 ms. Two runs used BLS, and one 16,384 validators. Peak memory was 46 MiB. The slowest heal took 1.7 slots of 200 ms.

| Faults | Runs | Result |
| --- | --- | --- |
| Kills; pauses; even, uneven, one-way and short partitions across epoch boundaries; up to four nodes restored in a partition; a restored or wiped majority beside intact peers; a wiped majority cut off; stale peers; wrong clocks; outages of all nodes; slow fsyncs; killed builders | 15 | No violation |
| One or two nodes are cut off and restored from backups under four slots old | 2 | **P6**: 7 first heads are up to 4 slots older than the node's last. Finality holds, and nobody is slashed. |
| The first defect's steps with three nodes, which is over a third of the stake | 1 | **P2, P6**: finality reverts, and 4 validators are slashed. |
| Three nodes are restored and cut off together with two intact, stale ones | 1 | **P2, P6**: finality reverts by 3 epochs, and 76 validators are slashed. |

The last case cannot be told from a majority that restarts after an outage. The docs had said that it takes a restore of over half of the stake; stale nodes count towards that half.
The other two are the price of the quick restart. Requiring a majority there would remove them, and would silence every node that restarts with intact disks during an even partition.

## Limits of the check

- Links had no delay or loss, since the machines' kernel lacks netem. A kill keeps the page cache, so nothing here tests a power loss.
- No peer was hostile, and no chain reached the end of a period. P4 and P7 were checked only under honest traffic.
- One early batch ran eight networks on 8 cores, at a load above 30. Four runs then broke P5: heads differed for up to 2.1 s, and two BLS heals took 4.5 and 4.9 slots of 400 ms.
  Three of them were repeated with the same seeds on a less loaded machine, and kept P5. The fourth, the last case above, kept it in the final repeat.

## Review of changed tests

Rust tests that were removed or changed since commit 115c420 were compared with their successors. No shipped scenario changed. Tests of deleted mechanisms (TCP, gossipsub, the start-up gate,
the upload window) went with them, and most of those were reviewed by name only. The rest are as strict as before, except these.

| Test | What was lost | Now |
| --- | --- | --- |
| The relay model's packet count | It left out shards and control frames | Restored |
| The relay model's payload check | An earlier payload could arrive any number of times | Each arrives at most once |
| A trickling source is replaced | The case in which a fast source causes no repair | Restored as a test of its own |
| Uplink rate at 1 Mbit/s, and beside slow receivers | Thresholds lowered after failures | Restored |
| Sharing a link with TCP | The threshold was lowered after a failure | Left: one flow gets 5.0 Mbit/s beside 18.9 for four peers, so the first limit is not met |
| `pauses/old-votes`, a new scenario | Pauses grew from 6 to 30 slots after a failure | Left: digests can take 18 slots to become equal |
| Two new sync tests | A bound and a workload changed after failures | Left, and not examined; see [sync.md](sync.md) |
| A clock that is ahead of every peer | A node with over half of the stake now signs under it | Left: a documented change of behaviour |
| A timed-out fetch keeps a later status | The old assertion fails, since the node asks for a new status | Left: it costs one round trip |
| Trickled requests time out | No test trickles an inbound request | Left: only the limit on incomplete frames is tested |
| The simulator's checks of restores | They excuse what the assumptions exclude, which hid both defects above | Left: only the three new tests cover them |

## A second reading of the changed tests

Another model compared the replaced tests with those of 0.3.0. The simulator's exemption for restores outside the assumptions also applied to the old
families. Without it, 100 seeds each of `rollback` and `mixed` passed, so it is now limited to the new ones. Two sync tests and one relay test were tightened.
Three differences remain:

- After a fetch times out, the node asks for a new status even if a newer one has arrived. That costs a round trip, which 0.3.0 saved.
- The history server counts a discarded response as read, and a peer that reconnects gets a joiner's weight again. This was read, not reproduced.
- A PTC vote can be delivered twice, as a contribution and as an aggregate of one.

## The second check, on separate machines

Another model that had written none of the node repeated the check. It wrote the fixes below, except the first. Each of ten virtual machines ran one node of each network and that node's clients,
and applied a fixed schedule by its clock. Routing rules dropped a network's datagrams. A power loss discarded all unsynced writes. Up to five networks shared the machines, which had 2 or 3 cores.

Networks of 8 honest nodes had all checks of the [table above](#method). Byzantine processes ran under `cassowary devnet`, with both checkers; there the separate one covered
P1, P2, P4, false 404s and honest validators' signatures, and only the product's covered the rest.

### Defects found on commit ee850d4

| Steps | Result | Fix |
| --- | --- | --- |
| Two cut-off nodes are backed up. After the heal they start from an older backup, or without a record. Three slots later they are cut off, and restored from the newer backup. The docs excluded this. | **P2**: finality reverts in 3 of 3 rounds. The first schedule showed it for only 1 of 16 restores. | cb999c6. The same seeds then passed. |
| A current node's clock is 1.9 slots behind. | 404 for the header and payload of a slot whose block exists | b21388d |
| `devnet` restores a keys directory, and the host loses power. | The copy was never synced, so the node cannot start. | 3dd1588. Only a real power loss tests it. |
| A hostile builder runs on named hosts, or with a partition. | No attack arrives. The checker takes the partition for a violation. | 01a1dbf |

### Results on commit d81a638

15 networks: 3.2 million requests, 520,000 events, and six power losses of all machines. Seeds were new; three runs repeat one to explain a violation. Peak memory was 73 MiB.

| Faults | Networks | Result |
| --- | --- | --- |
| BLS; a sixth of the stake equivocates; 54 misused seals; forged history; faulty relays; restores in partitions; power loss | 1 | No violation |
| Restores, wipes, stale peers and quick restarts around heals, with BLS or slow fsyncs; two power losses | 2 | Only the older first heads below |
| 4,800 slots without finality, with the block table on disk; 24 kills; a power loss in the stall, and one in the catch-up | 1 | The same |
| Power losses, with fsyncs delayed by up to 250 ms | 4 | The same. In three, 491 payloads that had been reported full were requested afterwards, and all were served. |
| Partitions on the reference links, with 500 ms slots (seed 881151) | 3 | **P5**: all five heals after 70 slots took 2.3 to 3.2 slots. The six shorter partitions kept it. |
| The same with 1 s slots and a flood of forks | 1 | No violation: at most 1.3 slots |
| Restores with slow clocks; an unused keys directory and then a recent backup; two backups of an epoch's last slots | 1 | **P5**: nodes whose clocks are 1.9 slots behind stay current, and their heads trail by one or two slots. The other two cases are excluded by the docs, and did not fail in the few rounds tried. |
| Excluded: three of 8 nodes are restored, and cut off with two stale ones | 1 | **P2, P6**: finality goes from 2 to 0, and 190 of 512 validators are slashed. |
| Excluded: two nodes are restored and cut off, with clocks set back by the backup's 40 slots | 1 | **P6**: they report the old head and 71 false 404s. Three validators propose twice and are slashed. |

**The slow heals** break the promise at the slot length that it allowed. I first blamed the flood and then the shared machines. The heal took 3.2 slots with the flood, 2.3 and 2.6 without it,
and 2.3 and 2.4 on otherwise idle machines. In the slowest, reconnecting took about 0.5 s, the first fetched block 0.8 s more, and the import 0.3 s. The duration was similar with 1 s slots, which suggests
round trips and not a timer in slots. The cause of the 0.8 s was not traced. Another seed, and so other regions, gave at most 1.7 slots on ee850d4.

**Older first heads.** A node reports a block as its head before the block is synced. When all nodes lost power at once, 16 of 302 first heads were one block older than the node's last. In the cases read, that block had been reported only as empty, just
before the loss. Its parent can also go from full to empty. P6 assumes that some peer still holds the chain. No finality was lost, and nobody was slashed.

Three reports of differing heads were the client's error: it stopped polling while it fetched the chain again, and the nodes' logs show them following the chain. The checker now ignores a node during that time.

Not tested: one signing record on two ordinary nodes; a winning branch without votes under a flood; a flood of forks through a long stall. In one run of the last, finality returned within 1,650 slots, and memory stayed at 71 MiB.
No network had over 1,024 validators or reached the end of a period.

### Review of the tests changed since f5a2168

`builder_that_misuses_seals_splits_no_heads` had reported withheld payloads as full. The test was wrong. Commit 90163bc enlarged shards and rotated stripes, so "all stripes but one" was
usually every shard of a small payload. Four such attacks on 8 nodes give exactly the 36 logged violations. Since ec0cd38 the builder withholds a shard by its index, and no check was changed. This was read from the diffs and the log.

| Weaker after the first check | Now |
| --- | --- |
| A timed-out fetch; discarded responses and a joiner's weight; a majority with a fast clock; a PTC vote twice; trickled requests; `pauses/old-votes`; two peer tests | Restored |
| The TCP share; two sync tests | Restored from descriptions, since their first forms were never committed |
| The peer test of leases | It needs 500 identities again, but runs 900 s instead of 300 |
| Five simulator rules | [Narrowed](simulated-restores.md#making-the-checker-strict-again), but each keeps an exemption |

Of the shipped scenarios, only `links/reference` also changed: it gained unsealed slots. Other changed tests are as strict as before, except these.

| Test | What was lost | Judgement |
| --- | --- | --- |
| The simulator's P5 | After a failure, it pauses while only paused hosts or wrong clocks connect two hosts | That is a partition, but it pauses the check for all hosts |
| The simulator's finality | After a failure, it is unchecked while a node signs without reporting | Right: no client sees it, and signatures are still checked |
| `window_follows_the_queueing_delay_…` | 60 rounds to shrink and 100 to grow, instead of 20 | Weaker, with a replaced mechanism |
| `late_stripe_reports_…` | After four failures, an exact test of one relay replaced it | No test shows the saving in a network |
| `clock_that_is_hours_ahead_…` | The vote may take 38 slots instead of 10 | Weaker: a lost epoch would pass |
| `restart_without_peers_…`, `quick_restart_reports_and_votes_…` | The first report may come 16 or 32 slots later | Intended: a quick restart now waits for a new block |
| `disk_jobs` | 9 jobs at once instead of 3 | Intended: more writes are jobs |
| The fuzz property of the peer limit | After a failure, it is checked only once leases have ended | Unit tests bound the excess |
