# Independent check of the promises

This is a model-made review, by models that wrote none of the code. There were two checks: one on
separate machines, in two rounds, and an [earlier one](#the-earlier-check-on-one-machine) on one machine.
Each had its own Python client, with its own SSZ and Merkle code. Neither shares code with the
project's checker, and neither is committed.

The last round, on 31b5fae, found no violation. That result depends on one
[correction of the checker](#errors-of-the-checker) that was made after the run.

## Promises and checks

| Promise | Check of the record |
| --- | --- |
| P1 | Equal digests have equal heads. A full head's payload is served and hashes to its bid. If the chain included it, it gets no 404 after a restart. |
| P2 | No status, checkpoint, event or fork-choice answer is below finality that the node revealed earlier. Checkpoints are on the final chain, and heads descend from them. `stored_finalized` never falls on an intact disk. |
| P3 | On an intact disk, ranges never shrink, a slot inside them is served, and no item is found damaged. `history verify` passes at the end. |
| P4 | Every record, child proof, bootstrap and update has valid branches. Blocks and payloads hash to their roots. Records equal the generated or the final chain, and lie inside the reported ranges. |
| P5 | Within two slots of a heal, there is an instant at which all running nodes have one head. |
| P6 | The first head after a start or a long pause is no older than the oldest head of the reachable, undisturbed large validators. The signature counters are zero until then. |
| No slashing | No block of any fork has evidence, no proposer has two blocks in a slot, and no committee position has two included votes. No validator is slashed, and no node's pool holds evidence. |
| P7 | Peak resident memory is below 256 MiB. |
| API | Status is always 200. A 503 has `Retry-After` and its message. No 404 for existing data, no short list, no 400 for a valid request. |
| Operation | No node exits by itself or bans an honest peer. At the end all are synced, complete and within 4 epochs of finality, and SIGTERM gives exit code 0. |

To show that the checker can fail, 15 defects were planted in the last round's record, one at a time,
with at least one for each of P1 to P7 and for slashing. It reported all 15.

## Runs on separate machines

Each round ran a release build for ten minutes on six virtual machines with two cores each. Five ran two
nodes each: a large validator with about 18% of the validators, and a small one that was disturbed
about every 12 s. The sixth ran the clients, four forging peers, and two builders that were paused at
random. The network had 2,048 validators, stand-in signatures, slots of 500 ms and 23,976 slots of
history, and it crossed a period boundary. Backfill was limited to 10 Mbit/s, so that faults hit it.

- A power loss dropped the machine's unsynced writes. For one at finalization, the nodes were stopped
  with SIGSTOP on the `finalized_checkpoint` event and lost power afterwards. Twice in each round, all
  five machines lost power together.
- Partitions dropped packets for 2 to 68 s, with two or three sides. Two in each round were one-way.
  UDP probes every 25 ms dated the heals.
- System clocks were wrong by +1 s, -1 s, -20 s, +2 h and -2 h. During the -20 s, a large validator
  restarted with old data and keys directories. It reported no head until the clock was corrected.
- The record has each request's times and status code. Bodies were verified on arrival and kept as
  summaries; 2% of the records, blocks and finality updates were kept whole.

| | Round 1 | Round 2 |
| --- | --- | --- |
| Commit; seed | c420d8d; 81101 | 31b5fae; 81202 |
| Requests; events | 293,071; 27,485 | 278,886; 28,016 |
| History records; payloads verified | 202,351; 26,952 | 178,591; 26,479 |
| Bootstraps; period updates; finality updates verified | 2,282; 1,823; 6,502 | 2,225; 1,617; 6,006 |
| Blocks; of these, orphaned | 1,121; 85 | 1,136; 96 |
| Digests that several nodes reported | 4,285 | 4,843 |
| Included votes compared | 62,369 | 61,362 |
| Kills; during backfill; on new finality | 197; 87; 20 | 195; 88; 14 |
| Restarts on the same, an old, an empty and a damaged disk | 86, 35, 28, 48 | 94, 43, 29, 29 |
| Restarts with current keys, old keys, no signing record, no keys directory | 93, 64, 16, 24 | 110, 50, 19, 16 |
| Power losses of a machine; nodes hit during backfill; at finalization | 17; 13; 16 | 17; 17; 16 |
| Pauses | 46 | 54 |
| Heals; the slowest, in slots | 7; 1.1 | 10; 1.9 |
| Epochs finalized | 39 | 39 |
| Forging identities seen banned | 326 | 590 |
| Peak resident memory | 62 MiB | 59 MiB |
| Answers with the head from before a long pause | 4 | 0 |
| Other violations | 0 | 0 |

Between the rounds, the same kind of schedule ran in network namespaces on one machine, without clock
faults and with SIGKILL for power loss: on db5ecb2, 902a59c and 5d1fdad, with seeds 81003 to 81005 and
about 330,000 requests each. The first two started from data that release 0.1.0 had written.

## Findings

| Finding | Result |
| --- | --- |
| **P5 failed after partitions of about 2 s**, with 500 ms slots, in network namespaces. Five heals took 2.2 to 3.0 slots; three of them were among the ten of a run with only short partitions. The connections outlived the partition, and nothing arrived until about 3.2 s after the cut, which matches TCP's retransmission backoff. Round 1 had no partition of that length. | Fixed in 8a01322, which aborts a connection that stays unacknowledged. Then 30 of 30 such heals took at most 0.4 slots, and round 2's two took 0.2 and 0.4. Slots below 500 ms can still miss, as `docs/promises.md` says. |
| For up to 19 ms after a pause of 6 to 9 s, status returned the head from before it. This was a documented exception to P6. | Fixed: the API's snapshot expires. It did not recur in 89 long pauses from 902a59c on. |
| Round 2's heals after 68 s and after three sides took 1.8 and 1.9 slots. | Within P5, with little margin at 500 ms slots. |
| `history verify` failed on one node in round 1. | Expected: bits had been flipped in a chunk that no client had read since. |

### Errors of the checker

| False report | Correction |
| --- | --- |
| P5 in round 2: 3.2 slots after the 68 s partition. The rule required every node's answer within one window of 50 ms, and the polls arrived further apart. The record shows one head from 1.8 slots on, and the nodes' own logs show it at 2.0. | A node has a head at an instant if its answers before and after that instant agree. A tolerance of 50 ms was removed. All records were checked again, and the five real P5 violations are still reported. |
| P6 on 5d1fdad: a node that had caught up after a pause moved to a head with a lower slot during a heal, as its peers did. | Once a node has caught up, its view slot is compared. |
| A 400 for a slot that was not before the trusted block, whose epoch began with a skipped slot. | The request was invalid. |

## Not checked

- BLS, signatures in answers, 12 s slots, link delay, the reference load, and whether an update is the
  best. Nodes only had to agree on each finished period's update.
- Byzantine validators, floods, a long stall of finality, full disks and failed writes. P7 was
  therefore checked only under ordinary load.
- Votes that no block included, and surround votes. For those the check relies on the nodes' own detection.
- P3 on a node whose history files were damaged, until its directory was replaced. Its answers were
  still checked against P4.
- P5 for a node that restarted or was paused around the heal. Each heal covered 4 to 10 nodes.
- Fifteen of the twenty hostile behaviours. `fake-history`, `flipped-byte`, `omit-first-block` and
  `empty-range` were banned; `invented-committee` ran in round 1 and never was.
- Torn sectors, and a control build without fsync for the power losses.
- Refusal of foreign or locked directories, connection limits and outside clients' compatibility.

## The earlier check on one machine

Its client used only `cluster.json`, `plan.json`, `network.toml`, signals, the directories and HTTP. It
checked P1 to P7 and the API in the same way. It also checked that malformed parameters cause no 500, and
that outside faults cause no false violation in `devnet`.

### Earlier runs

There were 18 networks of 6 to 8 nodes and joiners, with seeds 70101 to 70117, 256 to 2,048 validators,
slots of 150 to 500 ms and the dev profile. Two used BLS, five had partitions, and all but two had a
forging peer. The last six ran on 6976fc6. The first three lacked most history requests because of a
bug in the client. The client's shell sent SIGHUP to three paused nodes, which ended one run early, so
seed 70116 ran again.

| | Count |
| --- | --- |
| Answers; events | 778,698; 118,098 |
| History records; payloads; bootstraps; period updates verified | 436,401; 41,475; 3,317; 8,161 |
| Digests that several nodes reported | 19,772 |
| Kills, including all nodes at once; of these, during backfill | 645; 113 |
| Kills on the event of an epoch's first head or of new finality | 204 |
| Restarts on the same, an old, an empty and a bit-flipped directory | 330, 102, 124, 91 |
| Restarts with an old keys directory too; pauses | 32; 77 |
| Heals | 21, the slowest in 0.51 slots |
| Ancestry checks; undecided for lack of a header | 5,584; 891 |
| Requests with malformed or extreme parameters | 8,055, twice |

No node exceeded 61 MiB, and `devnet` reported no violation.

### Earlier findings

| Finding | Result |
| --- | --- |
| A node that had just rejoined answered `finality_update` with 404 while others served one. | Fixed: 503, with the test `latest_updates_are_not_yet_verified_just_after_a_join`. |
| Status requests that waited during a 6 s pause got the earlier head, up to 4 ms after SIGCONT. Three times, that head's payload then got 503 because the node was catching up. | The head was valid and finality did not revert. Documented then, and [fixed later](#findings). |
| Seven first heads trailed those of other nodes. | The client's error: it compared across a partition. |

### Changes that were read

**The head before its finality.** No route or event was found to reveal finality early. The deferral
applies only if the head's parent records no new finality, which covers light-client updates. The
checkpoint route answers 503 for such a state, and the fork-choice dump uses the durable checkpoint.
The 204 kills agree. They keep the page cache, so they test the order of writes and not fsync.

**16 expired vote groups.** They count only if pruning lowers the view slot into an earlier epoch. Two
nodes can then differ, because the cap depends on what had arrived when the window moved. That needs
over 16 groups in one slot that no block includes, so validators who attack or a partition with about
as many sides. The digests then differ too, so P1 holds for the messages that are held.

**The allowance for fork blocks.** Honest sides together propose about one block a slot, and only a
slot's third block is charged, about 0.1 a slot by a Poisson estimate. A heal without an attacker
would need a partition of some 80,000 slots to exhaust it. The case with an attacker was missing from
P5's assumptions and is now there.

**Damage seeds (2aba6fc).** As strict: the twelve seeds include the earlier four, and each must be free
of violations. Seeds 4, 6 and 8 withdraw verified history. The commit also changes a checkpoint test
without saying so. That follows the documented behaviour since c4cf4da, and adds an assertion.

**`inactivity-leak.toml` (d70e921).** Not as strict: it raised `finality_lag_epochs` from 4 to 16. The
limit is 4 again, and **the one run with it failed**, on a loaded machine: the last finalized epoch was
563, and 564 was expected. Finality returned in epoch 412 and then trailed by more than 4 epochs in 9
of 97 samples, by 8 at most. No promise from P1 to P7 was violated. [fault-testing.md](fault-testing.md#the-finality-limit-of-inactivity-leak)
has the cause.
Its stall is also shorter than the earlier one of 517 epochs.

### Not checked then

Power loss, wrong clocks, slashing and several hosts, besides what the later check also left out.
