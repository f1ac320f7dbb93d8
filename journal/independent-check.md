# Independent check of the promises

This is a model-made review, by a model that wrote none of the code. Its Python client, with its own
SSZ and Merkle code, shares nothing with the project's checker and is not committed. It used only
`cluster.json`, `plan.json`, `network.toml`, signals, the directories and HTTP, and recorded every
answer with its request.

## Promises and checks

| Promise | Check of the record |
| --- | --- |
| P1 | Equal digests have equal heads. A full head's payload is served and hashes to its bid. |
| P2 | No status, checkpoint or fork-choice answer is below finality that any earlier answer or event of that node revealed. Checkpoints form one chain, and heads descend from them. |
| P3 | Ranges never shrink on the same directory. A sampled slot inside them reads back. |
| P4 | Every record, child proof, bootstrap and update has valid branches. All nodes agree on each slot. |
| P5 | Running nodes report one head within two slots of a heal. |
| P6 | A first head is at least as new as those of the reachable nodes at the start. |
| P7 | Peak resident memory |
| API | Status is always 200. A 503 has `Retry-After` and its message. No 404 for existing data, no short list, and no 400 for a valid request. Malformed parameters cause no 500. |
| `devnet` | Outside faults cause no false violation. |

The docs also promise slashing protection, refusal of foreign or locked directories, a clean stop on a
failed write, connection limits and outside clients' compatibility. These were not checked here.

## Runs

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

## Findings

| Finding | Result |
| --- | --- |
| A node that had just rejoined answered `finality_update` with 404 while others served one. | Fixed: 503, with the test `latest_updates_are_not_yet_verified_just_after_a_join`. |
| Status requests that waited during a 6 s pause got the earlier head, up to 4 ms after SIGCONT. Three times, that head's payload then got 503 because the node was catching up. | Not changed. The head was valid and finality did not revert. `docs/promises.md` says so. |
| Seven first heads trailed those of other nodes. | The client's error: it compared across a partition. |

## Changes that were read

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

## Not checked

Power loss, wrong clocks, Byzantine validators, floods, several hosts, the reference load, signatures,
and whether an update is the best. After a bit flip, P3 was not checked on that node until its
directory was emptied.
