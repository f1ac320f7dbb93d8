# Finding the uplink's rate

## Problem

A node's bottleneck is its own access link, which all its connections share. TCP gave each connection its own window, which restarted
after every idle slot and halved on random loss, and the link's queue decided what went first. Priorities work only if the
queue is in the node, so the node must know the link's rate, often from one payload burst a slot that ends before its first acknowledgement.

Unless a row says otherwise, figures are from virtual links (`cargo test -p cassowary-network --test virtual_links uplink -- --nocapture`),
three seeds, with queues of 50 ms.

## Options

| Option | Verdict |
| --- | --- |
| quinn's Cubic or BBR for each connection | Not built. Neither sees the shared link, so neither gives priorities, and BBR is not seeded. |
| Additive increase on the sum of all connections | Not built. One burst a slot would be one step every 12 s. |
| Timestamps from the receiver, for one-way delays | Added later, as hints in the connection id: see the second round. |
| Lower bounds from round trips, with a pacer that allows 8 ms of burst | Chosen. Noise can only lower a bound, and every burst is a probe. |

quinn's own controller only records callbacks. The scheduler hands quinn what may leave at once.

## What each change gained

| Change | Before | After |
| --- | --- | --- |
| Count acknowledged bytes, and never guess a peer's acknowledgement delay | A 50 Mbit/s link read as 122 to 2,117; median queue 35 ms | 45 to 49; 3 ms |
| Responses in request order, not in turns | 41 to 44 Mbit/s for one client: its 16 responses ended together | 47 |
| Urgent frames may add 3 ms to the queue, not 16 | The node took its own queue for congestion: 25 Mbit/s read as 20 | 24.6 |
| A decrease needs the ping of an idle peer | Three slow receivers pulled a 50 Mbit/s estimate to 9 in the worst of 8 seeds | 48 in all |
| No decrease while the queue has always been another flow's | 0.2 to 1.3 of 25 Mbit/s beside Cubic in a 300 ms queue | 6 to 8 |
| A window's increase may add at most 24 ms of queue, and old losses do not count twice | 67 of 100 Mbit/s at a 161 ms round trip: it oscillated between 1 and 9 MB | 95 |
| Retransmissions obey the connection's pacer, and batches an eighth of its window | 8 of 32 requests finished at 0.5 Mbit/s | 32 |
| Other peers must confirm the highest bound | Real joiners on 50 Mbit/s read 48 to 149. `simulate-join` p99: 48 to 51 s | 39 to 40 s; 37 to 38 s with the stricter rule for bulk rounds |
| Shards obey the window after they overflow a path | 10 MiB unsealed on 120 nodes: p99 3,967 ms; queues dropped 12.2% of the run's datagrams | 3,604 ms; 5.7%. 727 KiB and 2 MiB are unchanged. |

Wrong guesses:

- That a lower bound cannot be too high. It is if the minimum round trip is: a connection that opens behind a queue never sees
  the empty link. Of 18 real followers on home links, 16 were within 10%, so only a join showed it. Those on 1 Gbit/s read 317 to 880.
- That the second-highest bound alone would do. A link that became eight times faster then read 110 of 200 Mbit/s after two bursts, against 176.
- That Cubic's decrease of 0.7 makes the fallback window fair. It got 16 to 28% of the link. 0.85 gained about three points.

## Result

| Case | Goodput, Mbit/s | Queue in ms: median; p95 |
| --- | --- | --- |
| Upload, 25 Mbit/s, 8 clients | 23.5 | 3; 9 |
| 50 Mbit/s, 1 or 8 clients, up to 0.5% loss | 46.7 to 47.2 | 3; 9 |
| 50 Mbit/s, 3% loss | 45 | 3; 9 |
| 200 Mbit/s | 188 | 2; 8 |
| 1 Mbit/s, where a packet takes 10 ms | 0.9 to 1.0 | 7 to 34; 23 to 49 |
| Download, 100 Mbit/s, 1 or 8 servers | 94 to 95 | 11 to 14; 15 to 26 |

One burst of 720 KB measures a 50 Mbit/s link as 48.2 to 48.8. The next takes 121 ms, of which its bytes alone need 115.
A block to 8 peers takes 5.5 ms on the idle link, and at most 17 ms beside history that fills it.

## Beside TCP

| The other flow | The node's connections | The node's share |
| --- | --- | --- |
| A model of Cubic, on the node's uplink | 1; 4 | 26 to 43%; 30 to 79% |
| The same on its downlink | 1; 4 | 25 to 28%; 72 to 77% |
| Linux's Cubic, real processes | 2 | Cubic kept 27 to 47 of 94 Mbit/s. A third is 31. |
| Linux's BBR, real processes | 2 | BBR kept 8 to 19 for the first 9 s, and then 27 to 30. |

The real runs are one each: `bench backfill --history-slots 163840 --validators 8192` beside one TCP flow, on a loopback device with
`tbf rate 100mbit burst 16k latency 50ms`. The backfill took 14.3 s alone, 23.6 s beside Cubic and 18.4 s beside BBR.

## Second round: an early and stable estimate

The first large payload still measured the link by overflowing it, and the test beside TCP had been loosened from "neither side gets under 0.4 times the other".

| Change | Before | After |
| --- | --- | --- |
| Two bursts of padding at the start, with the next three rows. `simulate-network --nodes 200 --unsealed --slots 6` | Queues drop 0.45% of all datagrams; 727 KiB p99 281 ms | 0.01%; 254 ms. A first burst of 720 KB takes 121 ms, like later ones. |
| Padding as QUIC datagrams | As reliable frames it was retransmitted at 1 Gbit/s: 0 of 32 requests finished at 0.5 Mbit/s | 32 |
| Delays in one direction only. Peers' padding had filled the node's downlink and delayed the acknowledgements. | 25 Mbit/s read as 12.6 | 23.8 |
| One rule for the capacity, the highest bound of two bursts, in place of three ways to lower it | Beside TCP the node fell to 2.1 to 3.3 of 25 Mbit/s in 4 of 18 uploads | 10.4 to 11.5 in all |
| Bulk transfers never lower the capacity, and two rounds of one burst count once | 0.6 and 6.4 Mbit/s in single seeds: TCP's slow start had dropped 77% | None below 0.4 times TCP in 72 uploads |
| Transfers on one link share TCP's increase of one packet a round trip | 4 servers took 17.8 to 19.0, and TCP 4.7 to 5.9 | 10.9 to 17.1 in 12 seeds |
| They share it only while the path has a queue. In a swarm, 17 transfers had each grown by a 153rd of a packet. | `small-join`: slowest joiner 43.1 s | 39.3 s; see [history-credit.md](history-credit.md) |
| The increase grows with round trips above 100 ms, as Cubic's does | 6.9 to 9.6 in a 300 ms queue | 9.9 to 12.5 |
| A turn allows for the 8 bytes that quinn reserves for a frame's length | At 1 Mbit/s each packet spilled into a second: goodput 0.81 | 0.85 to 0.89 |
| A probe for a higher rate starts with its round. A larger probe gained nothing. | Goodput of 0.85 to 0.91 at 1 Mbit/s: the probe was split between two rounds | 0.87 to 0.91 in 8 seeds |

Dividing the increase by the number of transfers left TCP under the limit in 6 of 15 seeds. Dividing by its square left the node under it in 1 of 12.
Their mean is used, and misses in 1 of 12 (17.1 against 6.6). The restored test runs seeds 1 to 3, as before. In 1 of 12 seeds, a link that
falls from 200 to 10 Mbit/s still reads 14 after two bursts.

Wrong guess: that quinn's round trips would do once the kernel's arrival times are used. quinn subtracts at most 25 ms of a peer's delay, and nothing
if the result would be below its minimum, which itself includes such a delay. Among 130 processes on 8 cores, five links of 50 Mbit/s read 50 to 63.
Packets now carry the peer's delay. Eight processes behind packet-level links of 50 Mbit/s then read 46 to 57 in two runs, and up to 69 while that emulator was overloaded.

The runs beside Linux's own TCP were not repeated.

## Left open

- Shards have no window until they overflow a path. With unsealed 10 MiB payloads on 120 nodes, queues still drop 2.1% of the run's datagrams (5.7% before), and the p99 is 3,150 ms against a bound of 1,720.
  On a later build, a window for all shards beyond 128 or 256 KiB in flight moved that from 1.4% and 2,944 ms to 1.2% and about 2,730 ms in one seed. It was not kept: many parents share one downlink, so the receiver would have to pace them.
- Shapers that allow large bursts, Wi-Fi and cellular links are not tested.

## The estimator's rules

The node evaluates the acknowledgements of all connections for each 100 ms of sending. A packet's delay on its way to the peer, above the
connection's minimum, shows when it left the link, which gives a lower bound of the rate. One burst of 30 KB is enough.

| Observation | Effect |
| --- | --- |
| Fewer than two bursts have found the link without a queue | The rate is 1 Gbit/s. The node sends 80 KB of padding to up to 8 peers, 2, 3, 5, 9 and so on seconds after its first peer. |
| A bound above the rate, which other peers confirm within 30% (10% in bulk transfers) | The rate rises to 99% of it. The pacer lets 8 ms of data out at once, so a faster link shows in any burst. |
| Over 12 ms of queueing on every connection, including an idle one that is pinged | The rate falls to what was delivered, but to no less than half of the link's capacity, so that a TCP flow cannot starve the node. |
| A burst of frames has built that queue by itself, or lost over 70% | The capacity becomes the highest bound since the previous such burst. It stays above 40% of its peak, unless the burst had loss and a survey. |
| The rate is unknown, or the last such burst was below 70% of the peak | The next burst counts only with a *survey*, which is a ping of all peers in its midst. |
| Any one peer got a packet with under half of the delay that the burst's rate would have caused | The burst lowers nothing. Peers that lose or delay packets thus cannot throttle the node for the others. |
| Bulk transfers get under half of the capacity, beside a queue | After a survey, the rate falls to 80% of what was delivered. If the queue disappears within 2 s, it was the node's own, and the rate stays. Otherwise the rate returns, and the test waits for 20 s. |
| Least round trips have fallen by 4 ms, more often than half the number of connections | They included a queue. During bulk transfers, history pauses for 100 ms, at most once in 2 s, and a ping of each peer then measures the empty link. |
| Less loss, or a queue on some connections only | None |
| 3 s without a burst | The rate returns to the capacity. |

Shards have a deadline, so their window always allows 1.25 times the rate that the connection delivered in the last 200 ms.

A node with one peer cannot tell its uplink's queue from the path's. Behind a queue, its window therefore falls below that of a TCP, for as long as that does not lower the rate.
A peer whose acknowledgements are long overdue gets no bulk data.
