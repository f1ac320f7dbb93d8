# Links in scenarios

## Problem

Every figure of 0.3.0 came from links without loss or a rate limit, and on home links large payloads took 4 to 13 times their bound.
`devnet` could only add a delay between sites. It needs a link for each of 6,000 processes, on machines that it does not administer.

## Options

| Option | Why not, or why |
| --- | --- |
| A network namespace for each process, with `tc` or a forwarder | Not built. It needs root, and routes between the machines. |
| A UDP proxy on each host | Not built. Each datagram would cross the kernel twice more, and peers would learn the proxy's addresses. |
| A header with the arrival time, and the receiver holds the datagram | Added to the hook later, as a trailer between emulating processes only: see [wakeups.md](wakeups.md). |
| **A hook between the network core and its socket** | Chosen. At first the sender applied its uplink, the loss and the delay, and the receiver its downlink. |

The queues, the loss and the delays are one crate, `links`, which the network's tests and the simulator run on virtual time. A pair's delay is a
hash of the seed and the pair, so no process holds a table of 18 million pairs. The same hook replaced the separate code for sites and partitions.

Peers are recognized by address. Two kinds would escape: a hostile peer has no hook, and a node that does not listen sends from an unknown port.
In both cases the end that can recognize the other applies the path in both directions.

On one machine, a builder used two nodes over loopback HTTP, which would put its payload into two regions at once. With links it uses one.

A run in which the hook is missing would have excellent figures, so the checker compares the median block with its bound. Before the hook was wired
in, `links/small` failed with 2.9 ms against 42.4 ms; with it, the median is 44.3 ms.

## Against a packet-level emulator

The other emulator gives each node a network namespace and forwards IP packets between TUN devices, with the same parameters. 40 nodes on one
8-core machine, dev profile, 6 s slots: 7 in data centres, 26 on home links with 2 holders and 6 joiners among them, and 7 on slow ones.
A quarter of the payloads had 2 MB. Regions, proposers and payloads were equal; each pair's deviation from its regions' delay was not.
Each cell has p50/p99 in ms.

Before payloads were striped and sealed, alternately:

| Figure | Packet level | `devnet` |
| --- | --- | --- |
| Block to head | 52/109, 51/110, 51/107 | 51/108, 51/106, 49/105 |
| Reveal to stored | 153/1,200, 138/1,123, 153/1,327 | 145/2,301, 137/1,500, 139/1,281 |
| Join to verified | 10,225/13,467, 10,726/14,998, 9,977/12,977 | 9,987/14,254, 10,953/12,207, 10,728/12,710 |
| A home node's CPU time a slot | 81/92, 81/89, 83/93 | 106/124, 109/125, 117/138 |

With sealed payloads, one run each. Another packet-level run was invalid, because its forwarder fell behind.

| Figure | Packet level | `devnet` |
| --- | --- | --- |
| Block to head | 52/109 | 52/108 |
| Reveal to stored | 56/111 | 61/130 |
| Reveal to full head | 141/216 | 145/223 |
| Join to verified | 11,217/13,735 | 10,250/13,098 |
| A home node's CPU time a slot | 93/100 | 161/190 |

Median times agree within 10%. The tail of payloads is mostly worse in `devnet`; the cause was not found. It depends on free cores: with two such networks
on the machine, the p99 to stored was 203 ms.

## CPU time

The emulation's timers count as the node's CPU time, which was 30 to 70% higher than behind the forwarder. The first version released whatever was due
within 250 µs. Rounding to the nearest millisecond gave 120 instead of 130 ms a slot in one pair of simultaneous runs, with equal latencies. The same
binary used 161 ms when it ran alone, so only simultaneous runs compare. Measure a node's own CPU time without links.

## One node on each of 100 machines

`scenarios/links/separate-hosts.toml` ran twice on the same one-core machines, on commit a06cef5. The first run emulated the links. In the
second, the machines' network delayed and dropped the packets, and only the rates were emulated, since that network's own rate limit
gave plain TCP a fifth of its setting. Cells are p50 / p99 in ms, over slots 2 to 17.

| | Emulated | The network's delay and loss |
| --- | --- | --- |
| Block to head | 75 / 123 | 77 / 123 |
| Sealed: stored; full head | 55 / 124; 155 / 233 | 59 / 122; 159 / 220 |
| Unsealed, up to 2 MB: stored; full head | 170 / 445; 250 / 486 | 178 / 435; 235 / 493 |

In the second run, over 1% of the nodes gave no sample in slots 0 and 1. We did not find out why.

## 120 nodes

`scenarios/links/home-join.toml` on commit d81a638, once each, p50 / p99. The machines differ: `devnet` ran on four hosts of 8 cores, whose own round trip of about 1.5 ms adds to every hop.

| | Packet level, one machine of 32 cores | `devnet` |
| --- | --- | --- |
| Block to head, ms | 65 / 108 | 68 / 126 |
| Reveal to stored; to full head, ms | 45 / 102; 145 / 196 | 75 / 144; 169 / 261 |
| Join to head; to verified, s | 4.0 / 8.8; 35.2 / 38.7 | 4.1 / 18.8; 37.6 / 44.4 |
| A home node's CPU time a slot, ms | 49 / 69 | 72 / 96 |

`devnet` is the more pessimistic of the two. Each draws its own regions, and the median to stored follows the builders' regions.
