# Dissemination: a relay instead of gossipsub

## Problem

With 24 nodes on a core, each millisecond that one node spends after a block costs the core 24 ms.
Gossipsub needed 105 ms for 200 aggregates and 60 ms for 1 MiB (`network.md`), against a budget of
80 ms for the whole node, and its queues had no byte limit. With 1,000 nodes on 42 one-core machines it
collapsed. That run also showed what is expensive: a packet through a machine's tunnel costs about
80 µs, acknowledgements included, while bytes are cheap.

## Instruments

- **Real**: `examples/dissemination.rs`, real networks on loopback with delayed links and no validation.
  Other jobs kept the 32 cores at a load of 100 to 250, so CPU time and bytes are reliable and tail
  latencies are not. A run has three slots, so its p99 is close to its worst slot.
- **Model**: `examples/relay_model.rs`, the real `Relay` on virtual time, with one queue for each core and
  assumed costs (`tests/models/relay.rs`). One seed and three slots for each row. It has no subnets, no
  statuses and no TCP congestion window, and it cannot run gossipsub.

Latencies are p50/p99 in ms.

## Gossipsub against the relay

Real, 96 nodes, 600 KB payloads. The variants ran side by side, three times, and once with 20% of the
nodes forwarding nothing.

| Variant | Block p99 | Payload p99 | PTC majority p99 | CPU (ms) | KB |
| --- | --- | --- | --- | --- | --- |
| Gossipsub | 905, 1086, 668 | 4006, 3327, 3568 | 4330, 3587, 3801 | 218 to 245 | 3,293 to 3,488 |
| Relay | 116, 94, 146 | 1193, 404, 1025 | 1586, 525, 1270 | 31 to 33 | 987 to 1,046 |
| Whole payloads | 95, 88, 97 | 503, 427, 579 | 742, 595, 637 | 30 to 33 | 981 to 996 |
| Random peers | 92, 113, 144 | 511, 332, 684 | 703, 487, 1072 | 32 to 34 | 1,010 to 1,044 |
| Gossipsub, silent | 839 | 3506 | 3507 | 210 | 3,075 |
| Relay, silent | 105 | 748 | 1001 | 32 | 912 |
| Whole payloads, silent | 84 | 273 | 1994 | 32 | 833 |
| Random peers, silent | 115 | 438 | 724 | 32 | 863 |

The relay needs a seventh of the CPU time. Gossipsub's latencies are inflated by the busy machine, since
it needs more of it; its payloads are also uncompressed. The three relay variants were repeated with
192 nodes:

| Variant | Payload p50 | Payload p99 | PTC majority p99 |
| --- | --- | --- | --- |
| Relay | 300, 220, 211 | 932, 589, 601 | 991, 669, 622 |
| Whole payloads | 343, 268, 246 | 685, 629, 657 | 875, 776, 709 |
| Random peers | 289, 271, 254 | 614, 528, 588 | 839, 643, 698 |

These runs do not separate the relay's variants, and the default has the worst outliers.

## The relay's options, each by itself

Model, 6,000 nodes, 600 KB. Packets are those received from other hosts, without acknowledgements.

| Change from the default | Block | Stored | Full head | Packets | CPU (ms) |
| --- | --- | --- | --- | --- | --- |
| None | 92/143 | 292/486 | 623/711 | 55 | 49.5 |
| 130 KB payload | 92/142 | 165/268 | 448/515 | 53 | 44.0 |
| Whole payloads (`pieces=0`) | 92/143 | 327/492 | 663/740 | 57 | 50.2 |
| Round trips ignored (`latency_aware=0`) | 92/143 | 328/534 | 664/770 | 58 | 50.7 |
| No dials on the own host (`local_dials=0`) | 105/165 | 279/429 | 643/727 | 128 | 73.7 |
| PTC batches of 30 ms instead of 60 | 92/143 | 294/507 | 545/651 | 59 | 51.5 |
| 20% silent nodes | 94/144 | 260/387 | 594/738 | 54 | 51.6 |
| 20% that forward headers and claims, but no data | 96/149 | 403/625 | 749/917 | 71 | 58.9 |

Every vote arrived within its slot in every row. Silent nodes speed up payloads because they leave
their share of the core to the others.

An earlier model, with no cost for tunnels and no peers on the same host, gave larger gains: stored
184/284 by default, 246/393 with whole payloads and 242/321 with round trips ignored (block 114/159
instead of 92/122). With 72 nodes on a core it was also used for the fan-out:

| Change from that default | Block | Stored | Full head | KB | Last vote (s) |
| --- | --- | --- | --- | --- | --- |
| None: 4 + 2 block providers, 2 + 1 for votes, PTC 30 ms | 131/225 | 388/672 | 888/990 | 990 | 8.0 |
| 3 + 1 block providers | 132/219 | 378/651 | 871/966 | 971 | 8.0 |
| 6 + 2 block providers | 134/231 | 383/738 | 900/1041 | 1,006 | 8.0 |
| PTC 60 ms | 131/224 | 389/660 | 894/993 | 983 | 8.1 |
| PTC 100 ms | 131/224 | 385/648 | 964/1061 | 988 | 8.0 |
| PTC 60 ms, 1 + 1 vote providers | 131/224 | 384/612 | 1003/1089 | 822 | 9.2 |

More providers gain nothing. 3 + 1 is 3% faster, but leaves one peer against an eclipse, so 4 + 2
stays. On a saturated core 60 ms batches cost no latency, so they are the default.

## Pieces against announce-then-pull

The expectation was a large gain: a node requests the pieces when it has the header, so the round
trips of all hops overlap. The gain is small once a core, and not the link, is the bottleneck. Model,
1,800 nodes, stored:

| Case | Pieces | Whole payloads |
| --- | --- | --- |
| 600 KB | 271/466 | 304/505 |
| 600 KB, 20% lying | 337/586 | 279/452 |
| 2 MB | 579/996, 1,822 KB | 600/928, 1,651 KB |

Pieces are the default for about 10% at the median and their larger gain on idle cores. It is a
close choice. A withholder stalls everyone who waits behind it, and at 2 MB the 200 ms timeout also
fires behind honest peers and causes duplicates. Adding 100 ns per payload byte to the timeout saved
96 KB at 2 MB, but raised the p99 to 1,083 there and to 654 with liars, so it was dropped.

A stalled node moves only to a peer that has the whole payload. Asking any sender of the header would
be one round trip faster, but two nodes could then wait for each other.

Each payload is hashed twice, by piece in the network thread and whole by the chain. That keeps the
chain independent of the transport.

## Packets

Changed together after the 1,000-node run, and not measured one by one: statuses and pings are single
frames instead of streams; yamux is polled only when it has work, because it otherwise pings each
connection every 10 s; blocks are announced to 2 peers instead of all. With 100 full nodes in five
network namespaces and 6 s slots, 240 to 320 packets for each node and slot then left or entered its
namespace, acknowledgements included.

Peers of the same host are found by IP address, not by round trip, which a busy core distorts. At first
some hosts stayed split, because nodes that started early were full and refused their neighbours. With
a reserved slot for them, each of 6,000 modelled nodes has at least 3.

## Other findings

- The receiver chooses its providers. In a symmetric mesh, other peers decide how many copies a node gets.
- Votes wait before validation, not after it. The delay is the same, and the validator's thread wakes
  once for each batch.
- With half of the nodes silent, a node with only silent providers missed the PTC majority: two random
  announcements for each message do not cover everything. A new provider now announces its backlog.
- Votes are not merged in transit. Two relays would merge overlapping sets, and overlapping signatures
  cannot be added, so the next node would have to keep and forward both. This was not built.

## Boot nodes

A reply used to scan all 6,000 records, and now reads only what it needs. A starting node costs a boot
node 1.1 ms in total (`measure boot 6000`); the figure before the change was not measured. In the
1,000-node run, boot nodes on saturated cores aborted each handshake after 1 s and so finished none,
and everyone redialled twice a slot. Handshakes now get two slots, are aborted only while none ends,
and dials back off.

## History beside live traffic

Frames go ahead of yamux's bytes, but not of those already in the socket or in a router's queue. A
window that follows the queueing delay limits those. `measure transfer`, three alternating runs:

| Link | Window | MB/s | Block round trip, p50 | p99 |
| --- | --- | --- | --- | --- |
| 200 Mbit/s, 23 ms when idle, 100 ms of buffer | No | 24 | 61, 60, 60 | 116, 86, 92 |
| | Yes | 24 | 32, 31, 32 | 80, 59, 71 |
| 103 ms when idle | No | 29, 30, 30 | 104, 103, 103 | 117, 126, 108 |
| | Yes | 28, 28, 29 | 104, 103, 103 | 117, 165, 108 |
| Loopback, 1 server | No | 352, 418, 283 | 4.2, 4.2, 5.9 | 15, 14, 29 |
| | Yes | 328, 416, 299 | 4.6, 2.9, 4.8 | 16, 13, 20 |
| Loopback, 4 servers | No | 412, 445, 533 | 19, 16, 15 | 55, 36, 49 |
| | Yes | 376, 423, 323 | 16, 14, 17 | 41, 44, 58 |

The window removes most of the median delay behind a bottleneck, and costs about a tenth more CPU time.
The p99 there still misses the 20 ms allowance. With 4 unthrottled servers it does not help, which
refutes the guess in `network.md` that the wait is in the socket: the receiver's one thread is the likely
cause. A second connection and thread for history would address that, and is not built.

The window is enforced where a response is written, not under yamux. Yamux stops reading while it cannot
write a pong, so a window below it would never see the acknowledgement that opens it.

## Reconnecting after a partition

On ten machines with 2 s slots and dropped packets, heads were equal only 2.39 slots after a heal. The
link hook fails a dial at once, so no local test had shown the gap between two SYNs: a 1 s connect
timeout plus the wait for a tick, up to 0.75 slots. A lost peer now gets a new dial every third of a
slot, as soon as the last has timed out.

That was not the main cause. In two network namespaces with dropped packets and no delay, the first
connection took 0.04 to 0.34 s before the change and 0.02 to 0.05 s after it, and heads were equal
within 0.6 to 1.2 s and 0.4 to 1.3 s (three runs each). In the records of the ten machines, payloads
keep arriving from 1 s to 5 s after the heal, so most of the time goes to fetching the other side's
payloads over 100 ms round trips.

## Pacing history

The first window had a minimum of 128 KiB and grew by 64 KiB a round on each connection. It was measured with
one connection. Twelve on a 200 Mbit/s link put a block's round trip at 68 ms in the median and 247 ms at
p99, against 24 ms idle. A second connection for history would not help, since the queue is at the bottleneck.

On a virtual link (200 and 50 Mbit/s, 20 and 100 ms, 1 and 12 connections):

| Design | p99 of the queue | Utilization |
| --- | --- | --- |
| Proportional steps and pacing, with frames of a quarter window | Up to 14 ms | 20 to 96%: one 32 KB frame looks like a queue on a slow link |
| Frames of 3 ms, and growth that accelerates while the queue is empty | 23 to 43 ms | 92 to 95% |
| The round trip follows the last 3 acknowledgements; a round grows by the whole step to the target | 9 to 20 ms | 94 to 97% |
| By half of it | 5 to 11 ms | 96 to 98% |
| By 0.3 of it (chosen) | 4 to 10 ms | 95 to 99% |

32 connections that start together at 50 Mbit/s still have a p99 of 54 to 276 ms, probably because the first
acknowledgement needs 64 KiB. On processes, `scenarios/saturated-link.toml` went from a p99 of 234 to 245 ms
to 32 to 36 ms, with 21 to 27 ms idle, and its slowest join from 21 s to between 27 and 29 s. With one holder
and no delay (`bench head` behind the same limit), the old window added 6 to 7 ms in three runs, and the new
one 12 ms in one; a load spike spoiled its second.

The least rate is a quarter of an operator's upload limit, so that a busy host's delays cannot throttle a
limited swarm. That was a precaution, and was not measured by itself.

On unlimited loopback the wait was in the network thread. It now reads 64 KiB of a connection in a turn, not
256, and polls the sockets every 8 tasks, not 16. With 4 servers the p99 went from 45 ms to 23 ms on a loaded
machine, one run each.

## Liars

The first run with lying relays as real processes (200 nodes, a fifth lying) stored payloads in 69 ms at the median and 297
at p99. The tail is the 200 ms timeout. In the model, with ten nodes on a host, it was worse: a node asked only the senders of
the header for another source, and those are mostly on its own host, waiting behind the same liar.

Model, 1,200 nodes, 12 slots, one seed; reveal to stored, p50/p99 in ms:

| Design | 130 KB | With 20% lying | 600 KB, 20% lying | 600 KB, 24 nodes on a core |
| --- | --- | --- | --- | --- |
| Before | 105/204 | 247/487 | 241/514 | 232/384 |
| First piece due after a round trip and 60 ms | 105/204 | 183/438 | 218/465 | 233/386 |
| Also marks only sources that claimed the whole payload | 106/206 | 210/510 | 246/526 | 231/383 |
| Old timeout; the first stall also asks the near peers on other hosts | 105/204 | 273/357 | 295/422 | 231/390 |
| 60 ms, and it asks every peer | 104/209 | 171/300 | 205/358 | 246/454 |
| 60 ms, and it asks the near peers | 105/206 | 176/292 | 207/331 | 240/393 |
| The same with 45 ms and 3 ms for each piece (chosen) | 106/206 | 170/293 | 225/362 | 232/411 |

With 2 MB and 24 nodes on a core, the second-last row raised the p99 of an honest network from 918 to 1,019 ms: there a
stall means a busy core, and each change of source adds duplicates. The time for each piece removed most of the duplicates,
but the wider queries still cost 80 ms, so they stop at 1 MiB. With three seeds, 2 MB payloads then behave exactly as before.

Reading the timer showed a worse attack than the modelled one. Every piece restarted it, so a source that sent one piece each
199 ms could hold a node for 12 s on 2 MB. A piece now buys 20 ms. Only a unit test covers that.

On 42 one-core hosts with 1,000 honest nodes, the first build with these timeouts had a p99 of 755 ms to stored, against 627
before. That was one run each, with other changes in it, and only the two largest payloads differed. Four settings in
network namespaces could not be told apart under the machine's load. As a precaution, a source on the same host keeps the old
200 ms, since its round trip says nothing about the link that it waits on. In the model that gives 183/342 and 236/388 for the
two lying columns. With one node on a host, the p99 with liars goes from 494 to 298 ms at 130 KB, and from 390 to 350 at 600 KB,
but the median at 130 KB rises from 126 to 179.

## The variants on real processes

[The figures of 0.3.0](figures-0.3.0.md#dissemination-variants) has the 36 runs. A first attempt put six networks on one disk,
and measured only which of them reached the disk first: the same variant had a p99 of 479 or 1,677 ms. It was discarded. One of
the 36 failed to bind a port and was repeated later, beside a different neighbour.

- **Gossipsub** loses on every measure: 3.1 to 3.7 times the CPU time, 4 to 6 times the bytes, and seconds for a 2 MB payload. Its
  faulty relays cannot even lie, so it faced the weaker attack.
- **Random peers** add about 20 ms to a block's p99 and to a payload's median, and save nothing.
- **Faulty relays** at a fifth of the nodes cost the relay up to 6 ms of CPU time and no measurable latency. They also leave
  their share of the cores to the others.
- **Pieces against whole payloads** stays close. Pieces are 9 to 21 ms faster at the median in all nine pairs. Whole payloads
  have the lower p99 in seven of them, by 5% on average over all nine. By the p99 alone they would win at this size. Pieces stay
  the default because 200 nodes need only two or three hops, and the model of 1,500 favours pieces without liars (205 against
  262 ms at 130 KB, 289 against 345 at 600 KB). No run at 6,000 nodes has compared the two.

## The faulty-relay scenario

Its first draft had 6 honest and 6 faulty nodes, and failed its own coverage checks in most runs: a publisher sent its pieces
to every node directly, so no corrupting relay was asked for one. No promise failed. The shipped form has 16 honest nodes with
few peers and 10 faulty ones, 6 of them corrupting, and banned 2 to 6 in each of six runs. Its share of faulty nodes is lower,
and it no longer requires five attackers; the checker requires an attack by each behaviour. The model's test keeps half faulty.
