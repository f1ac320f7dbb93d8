# An independent check of the promises

The simulator and the devnet checker share their authors' assumptions: the simulator excuses a restore that they exclude. A model that had written none of the node therefore
checked it from outside, and treated each stated assumption as a suspected defect. All results and reviews here are model-labelled. The same model then wrote the two fixes below.

It found two avoidable ways to revert finality and get honest validators slashed. Both are fixed. Three cases still gave wrong answers. [Two were removed later](quick-restart.md), and [promises.md](../docs/promises.md) states the third.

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
