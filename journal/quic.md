# QUIC in place of TCP

## Problem

0.3.0 was tuned on links without loss or a rate limit. On home links a large payload took over a second, and no joiner finished.
Its stack (TCP, noise, yamux, libp2p's swarm) could not order bytes across connections, and the simulator could not run it.

## Decision

One sans-IO core on `quinn-proto`. `libp2p-quic` exposes neither the controller nor the send order. The last commit with TCP,
gossipsub and the `--dissemination` variants is e18ce1a. [uplink.md](uplink.md) covers the rate control.

| Choice | Alternative, not built | Why |
| --- | --- | --- |
| A stream for each frame; the last one is reused at the stream limit | A stream for each class | A lost packet delays one frame, and no frame waits for stream credit. |
| Streams are read out of order and reassembled by the node | Small flow-control windows | A window that fills a long link lets each peer park megabytes in quinn, uncounted. Now every byte is counted, and the largest user is dropped. |
| Fixed packets of 1,232 bytes | MTU discovery | 1,452 would save 1% of the bytes, and add probes to every new connection. |
| Raw Ed25519 keys in TLS | Self-signed certificates | No X.509 parser, and the identity is the key. |
| A ping each tick while packets are unacknowledged | A short timeout | It ends QUIC's exponential probe backoff without disconnecting peers that are only busy. |

## Against 0.3.0

30 processes on one 8-core machine, each behind a packet-level link with worldwide delays: 5 in data centres, 20 at 100/50 Mbit/s and 5 at
50/25. 300,000 validators, 18 slots of 12 s, and 5 joiners that fetch 235 MB from 2 holders (bound 27 s). Three link seeds. Most runs shared the
machine with one other run, and 0.3.0's came first; they did not alternate strictly. 0.3.0 ran on BBR. The new build is db4eaaa, which also has
stripes, sealed payloads and vote collection, so the latencies are not the transport's gain alone.

| | 0.3.0, no loss | New, no loss | 0.3.0, 0.25% a link | New, 0.25% a link |
| --- | --- | --- | --- | --- |
| Block to head, p99 ms | 110, 115, 117 | 102, 102, 112 | 110, 115, 129 | 106, 106, 107 |
| Reveal to stored, p99 ms | 1,260, 981, 1,325 | 106, 110, 103 | 1,642, 1,183, 1,071 | 128, 124, 133 |
| Reveal to full head, p99 ms | 1,260, 981, 1,423 | 228, 159, 211 | 1,642, 1,183, 1,071 | 233, 192, 225 |
| Slowest joiner verified, s | 71, 67, 63 | 34, 37, 35 | Not in the 96 s left | 34, 37, 35 |
| Following node, median CPU ms a slot | 45, 49, 46 | 86, 90, 91 | 42, 44, 45 | 85, 87, 92 |
| The same, peak RSS; PSS in MiB | 64; 48 | 66; 45 | 64; 48 | 66; 45 |

`bench backfill` on loopback, alternating: 0.3.0 took 5.3, 6.4 and 5.8 s and 14.0, 15.9 and 14.1 CPU s. The new build took 6.6, 5.0 and 5.5 s and
17.1, 15.0 and 16.8 CPU s.

## Where TCP wins: CPU time of a following node

The goal was 60 ms a slot. In a profile of both builds side by side, the network thread took 46 ms a slot against 20. The other threads
took 32 in both, of which 13 answer the test network's polls.

The kernel acknowledges TCP segments without waking the process. With QUIC, each packet, each acknowledgement timer and each
acknowledgement wakes the thread: about 950 times a slot, for 50 to 75 µs each. Encryption is not among the first 25 functions, and none
takes over 1.5 ms, which points to cold caches and not to any one piece of code. The guess then was that only fewer packets would close the gap; [wakeups.md](wakeups.md) closed most of it otherwise.

| Tried | Result | Kept |
| --- | --- | --- |
| Acknowledge a frame after a pause at once, to save the timer's wake-up (a8530d2) | 69 to 66 ms in a run without joiners, for 26% more packets | No |
| Wait 0.7 or 1.5 ms for the rest of an incomplete frame (a8530d2) | 66 to 66 ms | No |
| The same for incomplete responses | A joiner's 876 ms a slot fell to 641 to 678 | Yes |
| Skip the relay and the fair queue for packets that complete nothing | No gain above the noise between runs | Yes |

The first two ran four at a time, which overloaded the link emulator, so they give CPU times only.

## Upgrade

`testing/check-upgrade` ran four BLS nodes under 0.3.0 until they had finalized, and restarted them on the same files with the new build.
They reported the finalized epoch after 2 s, finalized a new one after 93 s, and kept their identities. No validator was slashed.

## Three versions, alternately

Thirty hosts behind the packet-level emulator on 8 cores: 5 in data centres, 20 on home links and 5 on slow ones, with 5 joiners, 3 holders and 24 slots. Six machines each ran
77794e4, 0.3.0 and d81a638 one after another, in rotating order and with link seeds 31 to 33. [The runs with loss](figures-0.4.0.md#against-earlier-versions) have their own page. Without loss:

| p99, for each link seed | 77794e4 | 0.3.0 | d81a638 |
| --- | --- | --- | --- |
| Block to head, ms | 133, 119, 121 | 118, 111, 109 | 106, 103, 101 |
| Reveal to full head, ms | 668, 779, 756 | 665, 651, 653 | 221, 168, 204 |
| Start to verified, s | 44, 38, 46 | 55, 55, 55 | 30, 27, 28 |
| Median CPU time a slot, ms | 162, 136, 121 | 40, 35, 29 | 57, 42, 41 |

TCP still wins CPU time, by 7 to 17 ms a slot. Its acknowledgements stay in the kernel, while ours pass through the network thread
([wakeups.md](wakeups.md)). Under loss, 0.3.0 joined four times slower than the first version.
