# Fault testing on real processes

## Problem

The simulator runs the protocol code on virtual time, but not the threads, sockets, files or HTTP API.
The promises also had to be checked on hundreds of machines, from at most 256 KB of records each, with
power loss applied from outside.

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who applies a fault | A coordinator: a partition or power loss would cut it off too | Each launcher and node follows the schedule by its clock. A restarted node recomputes its links and clock offset from the plan. |
| A full disk | A small file system: needs root | `RLIMIT_FSIZE` on the running child, with a handler for SIGXFSZ so that the write fails. The limit also covers the log, so it is the log's length plus 16 KiB. |
| Vote delay | A task on the node's runtime: the head loop blocks that thread during imports, so every relay verdict would wait | A thread of its own. Events take the detour only if votes are recorded or payloads dropped. |
| Byzantine validators | A separate equivocating client | Two unmodified nodes with the same keys on different sides of a partition. In `equivocation`, 7 proposers equivocated and 187 of 205 validators were slashed. |
| Record format | One zstd stream: a power loss takes the buffered part | Plain lines during the run, compressed at the end |
| Record size | Whole digests, headers and verified ranges, and every `block` event: estimated at several times the budget | 8-byte tags, time steps, each host's first `block` event, and only the ranges that a node loses: 91 KB for 24 nodes and 150 slots |
| Outside restarts | Detecting a wiped disk with a marker file: misses partial wipes and flipped bits | An unscheduled exit excuses that node's lost history. A lost launcher does not, so P3 holds across power loss. |
| Starting thousands of nodes | All at once on 4 boot nodes: 1,000 simultaneous dials overloaded them | Starts spread over 70% of the lead time, and a rotating subset of many boot nodes |

## Bugs found

| Scenario | Finding | Outcome |
| --- | --- | --- |
| `hostile-swarm`, `restart-wiped` | P6: a joiner reported a head 626 slots old, and a wiped node one 49 slots old, at a load of 190 on 32 cores. The start-up gate disregards a claim after 5 s without progress if another peer is drained. Peers that were themselves catching up were drained at once, so busy honest holders were taken for liars. A mass join creates exactly that situation. | Only a synced peer can refute a claim. Without one, the timeout is 12 times as long, so that a network which restarts as a whole still resumes beside a liar. |
| Reading that code | A payload response that lost the race against a repeated request had nothing new, which marked its peer as drained and ended its round. | It counts as delivered if any requested payload is stored. |
| `equivocation`, `long-partition` | P5: heads were equal after 2.35 and 2.43 slots of 500 ms, at a load of 69 on 32 cores. The records showed payloads being stored in bursts 150 to 190 ms apart, and the node synced each payload of a response separately. | One fsync per response. The gain is not isolated: after the relay replaced gossipsub and before this change, the same scenarios took 0.4 and 1.1 slots at a similar load. Afterwards, at a load of 135, `long-partition` still took 3.2 slots and `combined` 4.3, which is 1.6 and 2.6 s, nearly all of it fetching and storing payloads. With 1,200 ms slots at a load of about 70 they took 0.5 and 0.3. |
| `disks` | A failed write printed its cause twice, because the error both quotes and returns its source. | The command line prints each cause once. |
| `restart-wiped` | Four wiped nodes without a finality floor asked for the operator's checkpoint, and the only other node had rejoined at a later one. It had the blocks but no older state, so they waited without end, with a message that names the cause. | A documented limit. The fix would be to fetch an older snapshot during backfill, which the anchor can prove. |
| `long-outage` | A node whose `--payload-retention` exceeds that of all its peers never completes its backfill, and its log kept saying "about 6 s left". | It does follow the head. The estimate is misleading. |

No run showed different heads for one digest, reverted finality, forged history or a slashable message.
The P5 and P6 violations appeared only on an overloaded machine, which makes overload a useful fault.

## Wrong guesses about the tests

- `late-messages` missed the planted bug in which a PTC vote counts as the payload, and so did a link
  with a 100 ms round trip. Payloads are pushed ahead of the votes on the same connections, so a vote
  never overtakes one. The `drop-payloads` fault and a check of the event order catch it at once.
- A damaged chunk is fetched again within 10 ms, so status polls never saw its range withdrawn. The
  evidence of damage is now also a 503 for a slot that was reported verified.
- The first `crash-loop` gave its joiner 2 Mbit/s for 17 MB, which takes longer than the run had left
  after the last kill. It has 8 Mbit/s now.
- The first `long-outage` gave only the peers a short payload retention, and the first `restart-wiped`
  destroyed every copy of the operator's checkpoint. Both asked for data that no node had. The last two
  rows of the table above record what they showed.

## Review of those corrections

| Scenario | Finding | Now |
| --- | --- | --- |
| `crash-loop` | Weaker: at 8 Mbit/s the backfill can end before the last kills. | 2 Mbit/s again, in a run that is twice as long |
| `restart-wiped` | Weaker: no node lost its signing record any more. | A third restart of all nodes, in which a fifth of the stake loses it. More than a third would wait for the leak by design. |
| `disks` | Weaker: one node's 503 and lost range gave the two withdrawals that two damaged nodes should. | It also counts the nodes. The first such run saw only one, although both logged withdrawals: the truncated file was fetched again between two polls. The victims now download at 8 Mbit/s. |
| `long-outage` | As strict for its case. The first version demanded payloads that no node kept. | Unchanged |

## The finality limit of `inactivity-leak`

The scenario failed with epoch 563 finalized and 564 expected. Load was the first suspect, but a second run gave the same
two numbers. The leak stops when two thirds are barely online, so an epoch is justified only with the votes of its last
slot, which the next epoch includes. Epoch N is then justified at the start of N + 2, where the rule for three
consecutive justified epochs finalizes N - 2. The lag is therefore at least 4: it was exactly 4 in 127 of the 153 epochs
after the leak, and never less. The run ended with the last slot of epoch 567, while the check counted from 568. It
demanded a lag of 3, which needs 68.8% online. The run now has 16 more slots. The limit and the expected epoch are the
same, and any epoch lost near the end still fails it.

The other 26 epochs had a lag of 5 to 9, in 8 episodes. A node whose head thread is busy for a whole 80 ms slot never
signed that slot's votes, which are 3.1% of the weight. It now signs them late. The next run passed, at a load of up to
106, but still had 7 episodes. Its blocks showed two causes. A stall inside the proposal, which goes first, dropped the slots
that were already overdue; that is fixed. And in at least two episodes an early slot's votes had another target than the rest of the
epoch, as after a reorg of its first block. Those cannot be signed again. The scenario can therefore still fail on an
overloaded machine. The run after that fix had a lag of 4 in all 153 epochs, but also a much lower load.

## Every scenario on one build

On 31b5fae, each of the 39 scenarios that fit one machine ran once, alone on a 4-core virtual machine, and none had a
violation. `mass-join` needs more disk. `machines` ran on ten hosts with real power loss, also without one.

The simulator's `skipped-fsync` bug had begun to fail with P2 instead of the expected P6, probably because it also
skipped the sync of the prebuilt chain. It now skips only the sync of payloads.
