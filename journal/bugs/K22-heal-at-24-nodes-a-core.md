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
