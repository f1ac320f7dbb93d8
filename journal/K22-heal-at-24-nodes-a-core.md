# K22: 6,000 nodes at 24 a core heal in 3.6 slots

One run of `scenarios/hosts/one-core-hosts.toml` on commit 0a3f802 showed it; [overload.md](overload.md#the-full-size-still-fails) has the figures. It is open and unconfirmed, because one machine does not show it.

The same scenario ran on one machine with fewer nodes, 256 slots of history, and the sites' delays and partition emulated. It used the dev profile, on cores that other work shared, at a load average of 55 to 130 on 32 cores.

| Nodes | Cores | CPU time of a median validator in a slot | Heads equal after |
| --- | --- | --- | --- |
| 96 | 4 | 96 ms | 0.2 slots |
| 96, with the partition in slot 5 | 2 | 79 ms | 0.3 slots |

Neither had a violation, so there was no slow heal to profile. Two things are missing here. On the failing hosts each packet passed a tunnel, which made a host 40% busy in a steady slot, against about 17% and 28% in these runs. And 6,000 nodes have
deeper trees and more aggregates than 96. No test can show a failure that needs 252 hosts; the scenario stays unchanged for that.
