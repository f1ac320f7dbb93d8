# K22: 6,000 nodes at 24 a core heal in 3.6 slots

One run of `scenarios/hosts/one-core-hosts.toml` on commit 0a3f802 showed it; [overload.md](../overload.md#the-full-size-still-fails) has the figures. On one machine, it shows only on nodes that lack the CPU time that P5 assumes. It is therefore treated as outside the promise.

The same scenario ran on one machine with fewer nodes, 256 slots of history, and the sites' delays and partition emulated. It used the dev profile, on cores that other work shared, at a load average of 55 to 130 on 32 cores.

| Nodes | Cores | CPU time of a median validator in a slot | Heads equal after |
| --- | --- | --- | --- |
| 96 | 4 | 96 ms | 0.2 slots |
| 96, with the partition in slot 5 | 2 | 79 ms | 0.3 slots |

Neither had a violation, so there was no slow heal to profile. Two things are missing here. On the failing hosts each packet passed a tunnel, which made a host 40% busy in a steady slot, against about 17% and 28% in these runs. And 6,000 nodes have
deeper trees and more aggregates than 96.

## With limited CPU time

Two runs of `scenarios/one-machine/heal.toml` had 72 nodes. From the partition on, SIGSTOP and SIGCONT held groups of six nodes on the smaller side to a multiple of the CPU time that they had used in a steady slot.

| CPU time, as a multiple of a steady slot's | The group's last node had the other side's head after, slots |
| --- | --- |
| Unlimited | 0.1 |
| 2.5, as on the failing run's median host | 0.3 |
| 1.67; 1.25 | 0.2; 0.3 |
| 1; 0.77 | 0.5; 0.8 |
| 0.59 | **2.2** |
| 0.4 | **5.5** |

Only groups that could not even keep up with a steady slot missed two slots. In those, one or two nodes were late and the others were not. That fits the failing run: its median host was 88% busy in the heal,
and 11 of its last 13 nodes shared one host. Without a limit, the heal's slot took 3.3 times the CPU time of a steady one.

This is an inference: the failing run has no profile, and was not repeated at its full size. The scenario stays unchanged for that.

## Under BLS

With 96 nodes on 4 cores and a partition of 4 slots, heads were equal after 0.25 slots (dev profile). A node's head thread took 60 ms in a steady slot and 138 in the heal's, and its network thread 45 and 93.
In that slot it made 10 status requests instead of 2, and received 23 frames that change providers instead of 3. So neither redials nor statuses explain the failing run, and they were left as they are.

Small networks lack a cost of large ones. A side with a third of the nodes has neither aggregator in 44% of its subnets, and each voter there published its own aggregate: about 730 a slot
among 5,000 nodes with validators, by calculation. Voters now publish one sum of such a subnet. The full size was not run again.

A long partition with short slots is bound by signatures. In `long-partition.toml` under BLS, each of six nodes verifies the other side's 64 blocks and payloads. That took 900 ms of CPU time a node, 490 of them
in BLS, and kept four cores busy (dev profile, traced). Three runs on four cores healed in 2.4 slots before this work, 3.1 with the trace and 1.8 on the later release build. A fourth took 14.3, beside another scenario's flood of connections on the same cores.

A profile of that heal gave a node about 830 ms of CPU time: 280 for the blocks' signatures, 73 for the payloads', and 150 for the network thread. Neither side has two thirds of the stake, so no signature can be
[omitted](../covered-blocks.md). Up to eight fetched blocks now share one pairing check, and so do the payloads of a response. The two changes were measured only together, with the scenario cut to 156 slots, on reserved cores of a busy machine.

| Build | Cores | Heads equal after, slots |
| --- | --- | --- |
| Dev profile, before and after, alternately | 4 | 2.6, 2.7, 2.4; 2.3, 2.2, 2.2 |
| Release ac09d29c, before | 4 | 2.2, 2.6 |
| Release 64ba721e, after | 4 | 2.25, 2.18, 2.03 |
| The same | 8 | 1.2 |

**On four cores it violates P5, and on eight it misses the target of one slot.** The earlier 1.8 was not reproduced. By the costs of the operations, the seven messages of each block and payload alone need about 270 ms a node, which is 0.8 slots
for six nodes on four cores. A trace also showed requests for payloads that were repeated after 100 ms, and fetches of votes without a new signer. Those were not changed.

Expected to fail: `heal_takes_no_more_work_than_two_steady_slots`, in which received bytes stand in for CPU time.

## The same load with and without idle cores

Both on 64ba721e. `long-partition.toml` healed in 2.24 to 2.34 slots in three runs on saturated cores, which looked like a regression. On three cores of its own it took 0.8, as did ac09d29c; three builds between them took 0.7 to 1.1.
An independent recorded run with 1 s slots had heads that differed for up to 13.6 slots on saturated cores. With eight cores of its own, the same seed's five heals took at most 0.2.

## A profile under version 3

`long-partition.toml` under BLS, cut to 156 slots, on four cores. The host's speed decided more than the build:

| Dev build, alternately | Heads equal after, slots | CPU ms of a mean slot, as a measure of the host |
| --- | --- | --- |
| bbe4e4de | 1.96; 2.45 | 49; 55 |
| 4681e54f | 2.90; 1.38; 1.60, with the profiler | 55; 34; 30 |

A node imported 71 blocks and payloads in about 455 ms of CPU time. Batches of signatures took 40% of it, and the network thread 21%. Nothing else had over 8%.

One waste is gone. With 64 or more fetched blocks, the [lookahead](../covered-blocks.md) applied them all and verified their proposers, and only then found that a side of a partition cannot cover them. It now skips a chain whose last votes
have an old source. In a trace of a longer heal, that job had taken 1.2 of 6 s. These runs cannot show its gain, since few of their nodes queue 64 blocks.

A later trace on three cores (release 65046916, 3.5 slots) gave a node 0.5 to 1.1 s for the blocks, and then about 0.5 s for the payloads. Those came in requests of 2 to 7, because a saturated peer's rate looks low.
Requests for at least 8 failed two tests of sync, `long_chain_arrives_once_and_at_the_rate_of_the_link` and `large_payloads_arrive_whole_from_peers_of_release_0_5_3`. They were dropped without a run on processes.

**The heals of 16 to 64 slots after large activations are of this kind.** With slots of 200 ms and a partition of 384, they took 32 slots under version 2 and 30 under version 3, with 14 nodes on 4 cores. Peers reconnected in about two slots.
Two traces show no wait: each node imported about 200 blocks, at 25 ms a block on its share of the cores.
