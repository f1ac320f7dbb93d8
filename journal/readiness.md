# Readiness from evidence of stake

## Problem

Release 0.3.0 (commit 115c420) decided that it had caught up by counting peers and waiting out timers that
grew with the age of its head. Three clock guards had been added beside that gate. On real processes:

| Restart from a backup of both directories | Result |
| --- | --- |
| The only boot node, cut off | `synced` with no peer; finality reverted; 4 to 8 of 16 validators slashed |
| Beside three stale peers, with a current one 400 ms later | Finality went from 4 to 2 |
| Two of eight nodes, cut off together | Finality reverted; 9 validators slashed |
| With a clock before genesis | The gate was skipped |

Joiners behind a slow peer also reported a head 300 slots old as synced. Each case had the same cause: a timeout turned
silence, or an unsigned claim, into a conclusion.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| Longer timeouts, more peers | Any partition outlasts a timeout, and identities are free. |
| A nonce that peers sign with their validator keys | The only proof that needs no clock. But signatures of different nonces do not aggregate: each start would cost every node a signature. |
| Count distinct voters only | A slot's committee is 1/32 of the stake, so half takes 17 slots. After an outage nobody votes at all. |
| **Samples of one slot's votes, and presence when there are none** | A joiner needs no extra message, and a halted network one round. |

## Evidence

**Two thirds of a sample, not half.** One side of an even partition has the majority of every second committee. By Hoeffding's
bound, half of the stake reaches two thirds of 512 equal members with probability below exp(-2 × 512 / 36) = 4 × 10^-13. Uneven balances weaken that for a
committee, so its votes are divided by the greater of its own stake and the mean. Between one half and two thirds, presence counts exactly.

**The PTC is a sample too.** Its 512 seats are drawn by stake whatever the validator count, so a network with under 16,384 validators also gets evidence from one slot.

**A vote for a block of the start slot counts.** Waiting for a slot after the start costs 4 to 16 s with 12 s slots, by calculation. The node cannot have
reported a later block than one of its start slot, so these votes prove as much, and peers already hold them.

**Evidence must be recent.** "After the start" alone fails on a slow link: a node that starts in slot 300 and imports slot 301 in slot 600 would be current.
The age limit also replaces all guards against a fast clock, for which no signature is ever recent.

With 12 s slots, 300,000 validators and 8 nodes on the loopback of one 8-core VM, in two runs beside other tests. Only the second had the last three rules of the attacks below.

| Time from the start of the process to a reported head | Median | Maximum |
| --- | --- | --- |
| 24 joiners, started over five slots | 390, 498 ms | 1,076, 1,489 ms |
| 13 quick restarts, spread over the phases of a slot | 232, 270 ms | 2,523, 2,518 ms |

In the second run, each quick restart was current within 50 ms of logging its first wait. The rest of the slowest one is not explained.

## Presence

At 6,000 nodes, one signature per node costs each receiver 6,000 × 1.4 ms = 8.4 s of BLS verification. Aggregating on a random graph fails
because overlapping aggregates cannot be merged. Vote subnets are disjoint ranges of validators, so presence reuses them and their topics, and needed no change of the relay.

Votes have designated aggregators, but after an outage those may be down. Every node therefore has a pseudo-random turn, and stays silent if an aggregate already covers what it
holds. In a test of one subnet with 94 nodes and two heads, an observer verifies 2 aggregates.

`cargo run --example presence_timing` (300,000 validators, BLS, the optimized dev profile, no batching, one core of a VM that ran other tests, three rounds):

| One round on one node | Messages | Bytes | Time |
| --- | --- | --- | --- |
| Its subnet | 93 | 19 KB | 127 to 142 ms |
| Aggregates | 64 | 50 KB | 337 to 383 ms, mostly 300,000 key additions |
| The first round, if the background thread has not decompressed the keys | | | 16.8 s |

Nodes that hold majority votes ignore requests, so a mass join costs nothing, and neither does a hostile requester in a healthy network. In a network without such
votes, one waiting node makes all others pay a round in every slot. Caching each subnet's summed key would remove most of that; it is not built.

## What attacks changed

The first version passed the reproductions above and 600 simulator runs without a reverted finality. Further seeds and reasoning found these holes.
Removing the rule of a row marked * makes a test in `protocol/tests/readiness` fail.

| Attack | Found by | Rule |
| --- | --- | --- |
| A backup of slot 127 is restored in slot 129, cut off. The restart is quick, and finality reverts. * | Reasoning | A quick restart needs evidence if the head's state would finalize at a boundary that has passed. |
| A restored majority has presence after a second, while the one intact node is still sending blocks. * | Reasoning | A known missing head prolongs the search eightfold. One hostile key can use that to delay a restart of the whole network by 14 slots. |
| On a slow clock, old votes look new. Blocks from the future cannot be imported, and one key can sign any number of them. | Reasoning | A block's sync aggregate proves its parent's slot with one verification and no state transition. |
| A clock one slot behind is too close for that proof; the node reported slot 31 after its own 32. * | `clock-restore` | A block with only a proposer's signature moves the start slot, by at most 3. |
| Votes arrive inside a block that still lacks its parent's payload, and the node reports that parent. | `crash`, `rollback`, `join` | Votes end the wait only at the newest held block. |
| Disks and clock are restored together. Old votes arrive before the blocks that prove the clock wrong, also through a peer that is itself waiting; finality reverted. | `clock-restore` | Votes skip the search only at the head of a current peer, and of each peer that delivered data. A claim can delay, never conclude. |
| The data directory is current, but the keys and the clock are old, so the stored votes looked new. | `clock-restore` | The stored chain's sync aggregates prove slots too. The head alone does not: a fast clock would import one hostile block and then wait for hours. |
| The floor was an ancestor of a stale branch. Adopting it made that branch unviable, and the head fell back 74 slots. | `stale-peers` | The head's chain must also justify the floor. |
| A backup from a partition is restored two slots after the heal, cut off again. The restart is quick; finality reverts and 7 validators are slashed. * | [Real processes](independent-check.md) | While its checkpoints lag, a quick restart needs a third of the stake. Half would silence every node that restarts in an even partition. |
| Five of eight nodes are restored from their key files, and take each other's presence for evidence. They report the genesis block; 38 validators are slashed. * | Real processes | Keys without a record are no evidence until their node has imported a block. |

The two rules for recent backups have since been replaced by [limits](quick-restart.md).

## Peers' clocks

The age limit did not replace every guard against a wrong clock. A node with over half of the stake is its own evidence, and signed under a fast clock, which release 0.3.0 had prevented. A restored node
on a slow clock took a stale peer's last votes for new ones, or its own backup for recent. In all three cases the peer's status showed the right time.

A waiting node now stays silent while its clock differs from that of every peer that has answered. A majority of peers would be no better, since identities are free. With "every", only an eclipse can
delay a start, which it can anyway. A nonce that peers sign would also cover a stale peer that shares the error, but not a machine that is restored together with its clock: that is a quick restart.

## Wrong guesses

- Any advance of a head below the start slot prolonged the search. The first block of a restarted network then doubled the wait of the last node: 2.4 s against 1.2 s
  with 600 ms slots. Only blocks up to the start slot count now.
- Reaching the floor looked like a mere comparison. If the block that finalized it is lost, the node must sign, yet may not report the chain's lower finality.
  Restarting fork choice at the floor, as a joiner with that checkpoint does, avoids a state that signs without reporting.
- The `is_synced` flag of the status seemed useless and was deleted. It returned as the condition for skipping the search.
- The prefix that marks presence is also how a unanimous PTC vote begins, so the test for it includes the topic.

## What it costs

A node that was down or paused for four slots stays silent in a partition that has at most half of the stake, where the gate let it continue.

If six of eight nodes are cut off and restored together from backups that are 112 slots old, they see what a majority sees after an outage, and continue. On real processes their
finality went back 3 epochs, and the other two nodes did not rejoin them. Refusing to continue would stop every network that loses a quarter of its stake in an outage.
