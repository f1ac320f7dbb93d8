# Large payloads and CPU time per slot

## Problem

At 6,000 nodes, reveal to stored had a p99 of 720 ms against 600, and a node with validators used
106 ms of CPU time a slot against 80.

The records put the payload tail in one slot. Slot 2 had a median of 945 ms; outside the partition, no
other payload had one above 301 ms. With this seed that payload has 2 MB, and it is the first large one.

## Instruments

- **Machines**: 1,000 nodes on 33 three-core virtual machines for each variant, side by side, with
  `hosts/thousand-nodes.toml`, 20 slots and `large_share = 0.3`. Each variant ran once, and the machines'
  speeds differ. Slots 4 to 19 have five payloads of 2 MB.
- **Namespaces**: 240 nodes in 12 network namespaces, joined by TUN devices with an MTU of 60,000 and real
  delay. `LinkConditions` delays bytes above TCP, so it hides every window effect. Other jobs made these
  latencies useless, but the counts repeat.
- **Loopback**: 60 nodes with 65,536 validators and 4 s slots, the variants at the same time, three times.

## Large payloads

A half-compressible 2 MB payload is about 1.1 MB on the wire. Its bound is one crossing of 50 ms, 65 ms
at the 17 MB/s to which BBR paces a nearly idle 100 ms link, about three hops of 10 ms, and the CPU time of
ten nodes on a core. Two hashes, the cipher and zstd take about 9 ms a node, so the bound is near 235 ms.

| Machines; reveal to stored in ms | First large payload, p50 / p99 | Later ones, p50 | Their p99 | Slots 4 to 19, p99 |
| --- | --- | --- | --- | --- |
| Before | 987 / 1,444 | 444 to 516 | 710 to 964 | 800 |
| Receive window, fewer copies and wake-ups | 667 / 975 | 293 to 370 | 546 to 656 | 544 |
| The same in a second run, with fewer announcements | 708 / 1,006 | 357 to 434 | 540 to 694 | 549 |
| Also the resident buffer (final) | 629 / 954 | 279 to 408 | 486 to 645 | 561 |
| Also delayed headers (off) | 638 / 908 | 299 to 421 | 457 to 565 | 494 |

**The receive window.** We expected slow start after idle, but BBR has none. The limit was the
receiver: Linux opens its window from 60 KB, and the sender halves its segments to fit. One connection over
100 ms, time from a request to the last of 1.3 MB, once each:

| Socket | First transfer | Second |
| --- | --- | --- |
| Default (BBR) | 557 ms | 178 ms |
| `SO_RCVBUF` of 4 MiB | 211 ms | 142 ms |
| `SO_RCVLOWAT` raised and reset | 212 ms | 142 ms |
| Reno | 609 ms | 302 ms |
| Reno with `SO_RCVBUF` | 305 ms | 306 ms |

The low-water mark won, because `SO_RCVBUF` turns autotuning off and is capped at 208 KiB on many systems. Only
one recent kernel was tried; one that caps the first window gains less.

**Fresh pages.** The chain decoded the envelope, hashed it by whole levels and encoded it again. It now
verifies and stores the received bytes, and the relay assembles them in a buffer that stays resident. Page
faults per slot fell from 252 to 150 with the first change and to 51 with the second, for 2 MiB of PSS.

**Fan-out.** The header reached all 30 nodes of the builder's host within milliseconds, so up to 60 remote
nodes asked that host for the payload. Its own nodes then finished over 220 ms, where a quiet host needs 55.
Delaying the header for most other hosts lowered the p99 by about 60 ms, in one run. The relay's model
disagrees: at 720 nodes the p99 is 823 ms without the delay and 879 with it, or 910 against 989 with a fifth
of the nodes lying. At 6,000 nodes it is 1,156 against 1,313, and 466 against 567 for 600 KB, because the thinner
tree needs more hops. The model has no uplink limit, but the machines' medians did not improve either, and
they had a sixth of the reference's hosts. The delay is off: `Tuning::header_delay_per_megabyte`.

**What remains.** The first large payload of a run still takes 270 ms longer than later ones, even within
the builder's host, where no window matters. We suspect guest memory and disk blocks that the hypervisor
has never backed: page zeroing leads the head thread's profile. That is not confirmed. Writing payloads with
`O_DIRECT` would avoid the page cache's share, and is not built.

Whole payloads below some size were not tried. Small payloads already meet the target, and their two modes,
near 75 and 180 ms, suggest that the cost is a request across sites rather than the pieces.

## CPU time

The profile is flat: no function of ours has 2%. A follower's threads were scheduled 440 times a slot, at about
110 µs each, so the lever is the number of wake-ups.

| Loopback; ms per slot, medians | Follower | With validators |
| --- | --- | --- |
| Before | 26.1 to 28.0 | 36.0 to 37.9 |
| Receive window alone | 26.0 to 28.0 | 35.9 to 38.7 |
| Shared batches, single-wake timers, four status times, rare announcements, late heartbeats | 19.8 to 20.8 | 26.1 to 28.0 |
| Without the last two, with one wake-up per batch | 21.6 to 22.6 | 29.7 to 30.7 |
| Final, with other work on the node | 21.6 to 22.5 | 28.9 |

On the machines, the fourth row took followers from 61 to 48 ms and nodes with validators from 83 to 66 ms.
The changes of the third row were not timed one by one, but each has its own count:

| Change | Effect per node and slot |
| --- | --- |
| One timer releases every waiting class; sync votes and later PTC votes wait 600 ms | 109 frames of messages become 85 |
| A `timerfd` in place of tokio's wheel, which wakes once more for each level that a timer descends; the tick in phase with the heartbeat; four status times instead of one for each peer | With the first row, the network thread runs 267 times instead of 313 |
| One wake-up per batch between the threads | The head thread runs 59 times instead of 134, and the network thread 194. That saves up to a tenth of the head thread's CPU time, which is within the noise of the total. |
| Announcements wait while votes arrive twice | 18.5 frames become 8.5, and 27.6 become 13.6 with validators. About 1 ms. |
| Three subnet providers instead of four | 108 frames become 106, which is noise |
| No idle timer for the API's heap trimming | That 200 ms timer had just been added, and cost 8 ms a slot on the machines |

Two savings failed the relay's tests and were withdrawn. With announcements always a quarter of a slot apart,
half of the nodes being silent kept a PTC majority from some node for a whole slot. With heartbeats that wait half an
interval for another wake-up, a payload arrived a slot late after a partition.

Not built: two vote providers instead of three would save an estimated fifth of the frames, but
leave 4% of the nodes without votes when a fifth are silent.

## CPU time, second pass

The third 6,000-node run had a median and p99 of 61 and 86 ms without validators, and 84 and 116 ms with them.
These are means over the whole run: on the one host whose records we read, the 16 slots around the mass join cost
about 1.3 times the quiet ones, and those around the partition 1.5 times.

The instrument is 64 nodes in four network namespaces on a bridge, with an MTU of 60,000, 300,000 validators, 12 s slots
and 5% late votes. The variants run at the same time, and each figure is the mean over nodes and five slots. Other jobs kept
the load at 50 to 130, so latencies say nothing. `perf` gave the network thread 67%, of which the kernel had 30 points, and the
head thread 26%. A system-call trace showed what the relay's counters do not: about 20 peer exchanges a slot, most of them
pings of connections that carry nothing else.

| Each row adds one change; one value per run | Follower (ms) | With validators (ms) | TCP segments | Of them to other hosts |
| --- | --- | --- | --- | --- |
| Before | 27.7, 27.9, 28.2 | 36.7, 36.5, 37.5 | 218 to 223 | 104 to 107 |
| Pings every 4 slots, except of providers | 26.3, not run, 26.4 | 35.0, not run, 36.2 | 195 to 196 | 83 to 86 |
| Frames on a task of their own; the swarm is polled only after its own wake-up | 24.9, 24.0, 25.0 | 32.9, 32.0, 33.7 | 194 to 199 | 84 to 86 |
| The test lane on the network's thread | not run, 23.4, 25.3 | not run, 30.8, 33.5 | 193 to 200 | 82 to 88 |

The last run of the last row also has the history pause below, which is idle here. With 220 nodes in eight namespaces and 65,536
validators, the three changes took followers from 27.8 to 24.5 ms and nodes with validators from 38.2 to 32.4 ms, in one run.
So the gain is 10 to 16%. If it carries over to the machines, the median with validators meets 80 ms and the p99 does not.

**Pings.** An idle connection has no unacknowledged bytes, so it has no backoff that would delay a heal, and nothing depends on
finding it dead early. Providers keep the short interval. Once a ping or a request is unanswered, every peer does, so the links
across a partition still close together. With dropped packets between namespaces, 48 nodes, 4 s slots and partitions of 2.5, 3.5
and 8 slots, heads were equal after 0.13, 0.09 and 0.20 slots before, after 0.11, 0.12 and 0.18 slots with the change, and after 0.15,
0.11 and 0.21 slots with both versions mixed, once each. A fourth partition of 1.5 slots failed the coverage check in all three.

**The test lane** delays late votes in a test network, and had a thread of its own in every node with validators. Moving it
removes 25 to 40 context switches a slot from the measurement, and nothing from a real node.

**Withdrawn.** Subnet votes go to other peers than PTC votes, so we kept them out of the 60 ms batches. Nodes with validators
received 82.1 frames of messages a slot instead of 81.7, with about 7 nodes on a subnet. It was not tried on larger subnets.

**Rejected by reasoning, not measured:**

| Idea | Why not |
| --- | --- |
| Fewer providers with shorter batches | For a fixed spreading time, the frames follow `d / ln d` for `d` providers, which is least at 3. |
| Longer batches of aggregates | Backup aggregators and voters publish again what they have not seen within 1 and 2 s. |
| Longer batches of bids | The second round of bids has one second. |
| Delayed acknowledgements | Half of the segments are pure ones, but a connection's frames are 300 ms apart and Linux waits 40 to 200 ms. |

What remains is about 65 to 90 frames of messages a slot, each with a wake-up and an acknowledgement. Fewer would need a transport
without an acknowledgement for each packet, or a relay that knows the slot's deadlines.

## History beside the block

The mass join raised the p99 of block to head from 109 to 144 ms, and the increase follows the hosts' CPU load slot by slot. On one host, the
two joiners used about 100 s of CPU time, of about 195 s that the join added. The rest is the kernel and the tunnel, which no thread priority reaches.

**Scheduling classes** gained nothing that we could see. A thread that woke beside a spinning one of niceness 10 waited 0.05 ms in the
median, as it did when that one had `SCHED_IDLE` or a 20 ms slice. The p99 was 2 to 8 ms for all three, on a loaded machine.

**Small packets.** Of a joiner's 5,194 writes in 8 s, 1,047 were full frames and nearly 3,800 had under 1 KB: acknowledgements, window updates and
the negotiation of streams. Yamux flushes after each frame. The frame task now flushes once the other ready tasks have run.

| 10 joiners of 111 MB on loopback, three runs side by side | Before | After, with the fewer pings |
| --- | --- | --- |
| TCP segments of the whole network, thousands | 352, 347, 348 | 282, 280, 286 |
| CPU time of a joiner's network thread (ms) | 1,965, 2,037, 2,049 | 1,814, 1,836, 1,891 |
| Start to verified, slowest (s) | 16.9, 16.4, 16.4 | 16.7, 16.2, 16.2 |

**A pause.** Blocks are published at the start of a slot and have spread 150 ms later, so nodes send no bulk history from 62 ms before it
to 188 ms after. The rate limits save up that time. With 12 s slots and ten limited joiners, once each:

| | Without | With |
| --- | --- | --- |
| KB in each 50 ms from -50 to 150 ms, live traffic included | 858, 831, 748, 611 | 14, 101, 155, 13 |
| KB in the two intervals after that | 739, 553 | 929, 1,430 |
| Mean over the slot | 676 | 667 |
| Start to verified, slowest (s) | 49.7 | 47.2 |

A transfer without limits loses the pause, which is 2% of its time. `bench backfill` with 108,000 slots starts near a slot's start, and its median
went from 0.73 to 0.93 s in 14 alternating runs and from 0.64 to 0.76 s in 12; it was 0.60 s with all other changes.
The gain in latency is not measured: on this machine a mass join adds under 10 ms to begin with. The pause does not cover payloads or late blocks.

A second connection and thread for history was not built. It would move the cipher to a low priority, but not the kernel's work.

## What the libraries really do

Read against yamux 0.14.1, libp2p-swarm 0.48 and libp2p-noise 0.47. Gossipsub was not read.

| We assumed | In fact | Now |
| --- | --- | --- |
| Yamux's windows bound its memory. | It keeps each unread frame in its own allocation. One-byte frames take about 64 times the window, or 2 GB on one connection by calculation. | Frames must average 256 bytes, and a peer's stream carries one request. |
| Relay frames never wait for yamux. | Yamux stops reading while its pong waits for the socket, and its reads moved the frames. | The muxer then reads frames itself. |
| Linear timeouts keep TCP's backoff short. | They apply only with few segments in flight (inferred, not traced). With 500 ms slots a connection outlived a 2 s partition, and heads needed up to 3.1 slots. | With short slots, `TCP_USER_TIMEOUT` closes it. In namespaces that drop packets, 5 of 10 heals were late before and none after. |

A peer can still hold 128 streams with 65 KiB each for up to a minute. [gossipsub.md](gossipsub.md) covers that variant.
