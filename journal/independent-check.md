# Independent check of the promises

This is a model-made review, by models that wrote none of the code. There were three rounds on separate
machines, the [third](#round-3) by another model than the [first two](#rounds-1-and-2), and an
[earlier check](#the-earlier-check-on-one-machine) on one machine. The clients are in Python, with their own SSZ,
Merkle and committee code. They share no code with the project's checker, and are not committed.

Round 3 [found two bugs](#findings-of-round-3). Heads converged late beside equivocating validators (P5). A restart
with a slow clock and old keys gave stale heads, reverted finality and got honest validators slashed (P2, P6). Both are fixed.

On d189a5f, which has both fixes, the crash run and the slow-clock run found no violation. For the crash run, that depends
on one [correction of the checker](#the-rule-that-changed-after-the-run). The flood and BLS runs found none on bd3922b,
which lacks the second fix, and were not repeated.

## Promises and checks

| Promise | Check of the record |
| --- | --- |
| P1 | Equal digests have equal heads. A full head's payload is served and hashes to its bid. If the chain included it, it gets no 404 after a restart. |
| P2 | No status, checkpoint, event or fork-choice answer is below finality that the node revealed earlier. Checkpoints are on the final chain, and heads descend from them. `stored_finalized` never falls on an intact disk. |
| P3 | On an intact disk, ranges never shrink, a slot inside them is served, and no item is found damaged. `history verify` passes at the end. |
| P4 | Every record, child proof, bootstrap and update has valid branches. Blocks and payloads hash to their roots. Records equal the generated or the final chain, and lie inside the reported ranges. The signatures of updates, proposers, RANDAO reveals and included votes verify. |
| P5 | Within two slots of a heal, there is an instant at which all running nodes, from both sides, have one head. There is another in slots 2 to 4, and in slots 4 to 6. |
| P6 | The first head and head event after a start, and the heads after a long pause, are no older than the oldest head of the reachable, undisturbed large validators. The same holds for the first finality. The signature counters are zero until then. |
| No slashing | In the blocks of all forks, no honest validator has two blocks in a slot, a double or surround vote, or evidence against it. None is slashed. Without Byzantine validators, no node's pool holds evidence. |
| P7 | Peak resident memory is below 256 MiB. |
| API | Status is always 200, and a running node answers it at least every 5 s. A 503 has `Retry-After` and its message. No 404 for existing data, no short list, no 400 for a valid request. |
| Operation | No node exits by itself or bans an honest peer. At the end all are synced, complete and within 4 epochs of finality, and SIGTERM gives exit code 0. |
| Coverage | Every scheduled partition, power loss, clock fault, flood and upgrade took effect, and no client thread failed. |

The checker derives each vote's signers from the RANDAO reveals and [chain.md](../docs/chain.md#randomness-and-duties).
The aggregate signatures verify for those signers, which confirms the derivation. BLS is verified with `blspy`.

To show that the checker can fail, 24 defects were planted one at a time, with at least one for each of P1 to P7 and
for slashing. It reported all 24 in each of three records: flood, BLS, and the last crash run under both forms of its rules.

## Round 3

The rules were frozen before the runs, and one changed afterwards. The machines, the clients and the kinds of fault
are those of [rounds 1 and 2](#rounds-1-and-2), with new seeds. The history was generated by 31b5fae.

| Run | Network | Adds |
| --- | --- | --- |
| Crash, 540 s, seed 92101 | 2,048 validators, 500 ms slots | All ten nodes start on 31b5fae and upgrade one at a time, after SIGTERM or SIGKILL. Old disks can hold that build's data, and one builder stays on it. |
| Flood, 290 s, seed 92202 | 65,536 validators, 600 ms slots, 25.5% Byzantine stake | Two *twins* replace two small validators and run the same keys, on different sides of each partition. All ten floods of `flood-peer` run, up to four at once, and those of peers and of clients overlap. |
| BLS, 330 s, seed 92303 | 240 validators, 1 s slots, 16.2% Byzantine stake | The upgrade, the twins, four floods, and a history with 6,000 empty slots in each period. |
| Slow clocks, 102 s | As for the crash run | Three large validators restart with old data and keys, at -20 s, -2 h and -1 s. Small ones restart on old disks every 1.5 s. |

The floods ran from 31b5fae on the nodes' machines at the lowest priority, so they had only idle CPU time and belonged to
one side of a partition. Under BLS that left the floods of valid messages weak: 32 to 4,340 messages each.

| | Crash | Crash | Crash | Flood | BLS |
| --- | --- | --- | --- | --- | --- |
| Commit | bd3922b | 2e3e8e4 | d189a5f | bd3922b | bd3922b |
| Requests | 261,255 | 263,174 | 241,424 | 138,442 | 173,206 |
| History records verified | 182,951 | 171,742 | 155,656 | 79,887 | 132,559 |
| Payloads verified | 24,001 | 24,770 | 21,301 | 19,860 | 14,022 |
| Update signatures verified | 7,444 | 7,551 | 6,579 | 2,710 | 4,855 |
| Blocks; of these, orphaned | 1,067; 91 | 1,066; 74 | 1,039; 89 | 2,418; 2,005 | 517; 173 |
| Included votes compared | 58,722 | 58,471 | 55,101 | 957,093 | 2,370 |
| Restarts after a kill; first heads compared | 172; 183 | 172; 182 | 171; 182 | 40; 33 | 56; 65 |
| Restarts on an old, an empty and a damaged disk | 33, 29, 38 | 33, 29, 38 | 33, 29, 38 | 9, 3, 11 | 11, 7, 13 |
| Power losses of a machine; pauses | 15; 49 | 15; 49 | 15; 49 | 1; 4 | 6; 18 |
| Heals; the slowest, in slots | 9; 0.66 | 9; 0.74 | 9; 1.30 | 5; 1.22 | 4; 0.73 |
| Byzantine validators slashed | 0 | 0 | 0 | 12,736 | 32 |
| Epochs finalized | 36 | 35 | 36 | 16 | 11 |
| Peak resident memory, MiB | 60 | 70 | 58 | 159 | 71 |
| Violations | **P6, slashing** | None | None, after a [correction](#the-rule-that-changed-after-the-run) | None | None |

### Findings of round 3

| Finding | Result |
| --- | --- |
| **P5 failed beside an equivocation flood on one side of a partition**, in network namespaces on a loaded machine. Heals took up to 20.8 slots. A node asked a peer for payloads and votes only when it lacked none of that peer's leaves, and the flood added leaves without end. `devnet` did not show it, because its hostile peers reach every side. | Fixed in 00a9ed0, which fetches the chain of a peer's head first. In three alternating runs each, the first heal took 9.6, 10.9 and 12.4 slots before, and 1.4, 0.2 and 0.2 after. The comparison is not exact: for an unknown reason, the flood sent about half as many messages against the fixed nodes. |
| **P6 failed on bd3922b, and three honest validators were slashed.** A node whose clock was 20 s behind restarted with old data and keys directories. It could not import its peers' blocks, which were in its future, so their claims timed out after 14 s. It reported a head 39 slots older than theirs at its start, and proposed again in three slots. The timeout needs one peer that has delivered all that it announced; that was probably a node that had restarted on an old disk 0.1 s earlier. Rounds 1 and 2 injected the same fault and passed, and three `devnet` scenarios did not reproduce it. | Fixed in 2e3e8e4, which keeps the gate closed while the clock is behind that of most peers. A reading of that fix found no tolerance for a slightly slow clock, and d189a5f adds one slot. The crash run then passed twice with the same seed. |
| **The slow-clock run reproduces that on bd3922b**, at -20 s and at -2 h. At -2 h **P2 failed** too: the node reported finalized epoch 747 after 752. | On d189a5f the same schedule has no violation in 49,440 requests. All three nodes log that their clock is behind. |
| The rule needs a majority of answers and a fetched block. A clock that is corrected before those arrive leaves the start slot too early. | Found by reading, and not tested. A known gap. |
| Under floods, a restarted node had no head for up to 25 s. The same held under BLS, for up to 23 s. | This costs only time. Not changed. |
| `history verify` failed on one node in four runs. | Expected: the schedule had damaged that node's history files. |

### The rule that changed after the run

The frozen rules gave four P6 reports for the crash run on d189a5f, all within 0.3 s after one pause. The node's head had slot
24,471, and both reference nodes had reported 24,473 just before the pause ended. But they had then reorganized to the same
block as that node, and all three had the same view digest. The report was false.

A lower head is now accepted if a reference node reports the same head and digest after the pause, within a slot of that
answer. With that line the run has no violation. The other runs were judged by the frozen rules.

### Review of the earlier rules

Rounds 1 and 2 corrected the checker three times after false reports. Round 3 read each correction again.

| False report | Correction | Second reading |
| --- | --- | --- |
| P5 in round 2: 3.2 slots after the 68 s partition. The rule required every node's answer within one window of 50 ms, and the polls arrived further apart. | A node has a head at an instant if its answers before and after that instant agree. A tolerance of 50 ms was removed. | As strict as the promise. Before and after it, one equal instant sufficed, even among nodes of one side. Now both sides must take part, and equality must recur. |
| P6 on 5d1fdad: a node that had caught up after a pause moved to a head with a lower slot during a heal, as its peers did. | Once a node has caught up, its view slot is compared. | **Not as strict.** Votes raise the view slot, so a return to a stale head would have passed. Now a lower head also needs a partition or heal at that time, or an unpaused node that reports the same block. |
| A 400 for a slot that was not before the trusted block, whose epoch began with a skipped slot. | The request was invalid. | As strict. It excuses exactly the requests that no proof can answer. |

Round 2's record passes the stricter P5 and P6 rules too. Round 3 also closed these gaps: first finality and first events
were not compared, a silent API or a failed client thread went unreported, and a request that a power loss left unanswered
could hide the next process's first head for up to 12 s.

It also read one changed test. 00a9ed0 swaps two leaves in `request_for_an_old_fork_names_its_parent_…`, which stays as
strict, because the locator finds its target by root.

## Not checked

- 12 s slots, link delay, the reference load, and BLS with more than 240 validators.
- Whether an update is the best: nodes only had to agree on each finished period's. The signatures of bids, envelopes
  and PTC votes.
- A long stall of finality, full disks and failed writes. P7 was checked only as resident memory, and with lighter floods than
  `floods/combined`, which [exceeds 256 MiB](../docs/performance.md#memory-under-floods).
- Votes that no block included. For those the check relies on the nodes' own detection.
- P3 on a node whose history files were damaged, until its directory was replaced. Its answers were
  still checked against P4.
- P5 for a node that restarted, was paused or had not caught up around the heal. Each heal of round 3 covered 5 to 10 nodes.
- Eleven of the twenty hostile history behaviours, and faulty relays. Round 3 ran `fake-history`, `flipped-byte`,
  `omit-middle-block`, `omit-last-block`, `false-size` and `oversized` on separate machines, but did not attribute bans to them.
- Torn sectors, and a control build without fsync for the power losses.
- Refusal of foreign or locked directories, connection limits and outside clients' compatibility.

## Rounds 1 and 2

They checked no signature and no surround vote, and had no Byzantine validator and no flood.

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

### Findings of rounds 1 and 2

| Finding | Result |
| --- | --- |
| **P5 failed after partitions of about 2 s**, with 500 ms slots, in network namespaces. Five heals took 2.2 to 3.0 slots; three of them were among the ten of a run with only short partitions. The connections outlived the partition, and nothing arrived until about 3.2 s after the cut, which matches TCP's retransmission backoff. Round 1 had no partition of that length. | Fixed in 8a01322, which aborts a connection that stays unacknowledged. Then 30 of 30 such heals took at most 0.4 slots, and round 2's two took 0.2 and 0.4. Slots below 500 ms can still miss, as `docs/promises.md` says. |
| For up to 19 ms after a pause of 6 to 9 s, status returned the head from before it. This was a documented exception to P6. | Fixed: the API's snapshot expires. It did not recur in 89 long pauses from 902a59c on. |
| Round 2's heals after 68 s and after three sides took 1.8 and 1.9 slots. | Within P5, with little margin at 500 ms slots. |
| `history verify` failed on one node in round 1. | Expected: bits had been flipped in a chunk that no client had read since. |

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
| Status requests that waited during a 6 s pause got the earlier head, up to 4 ms after SIGCONT. Three times, that head's payload then got 503 because the node was catching up. | The head was valid and finality did not revert. Documented then, and [fixed later](#findings-of-rounds-1-and-2). |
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

Power loss, wrong clocks, slashing and several hosts, besides what the later rounds also left out.
