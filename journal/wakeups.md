# Packets that wake nobody

## Problem

A following node may use 60 ms of CPU a slot. On QUIC it used 69 to 99, and on TCP 38 to 50. Among 40 processes behind packet-level links, with
300,000 validators, one slot of a follower took 70 ms: 58 in the network thread, 9 in the head thread and 2 in the API's.

The network thread woke 630 times for 585 packets and 230 frames, about 90 µs each time. Its profile was flat, with 31% in the kernel, so the cost is
cold caches. A frame caused up to three wake-ups: its arrival, the acknowledgement timer, and the acknowledgement at its sender. Most frames then waited
300 ms for their batch anyway.

## Options

| Option | Verdict |
| --- | --- |
| Sleep for a fixed time after each read | It delays blocks. For incomplete frames only, it had gained nothing: see [quic.md](quic.md). |
| Acknowledge less often | quinn caps the delay at the round trip, and a connection's frames are further apart. |
| A second port for slow traffic | Not built. Operators would have to open it, and NATs map it. |
| **Two sockets on one port, and a kernel filter that selects by a mark** | Chosen. It needs no privileges. Arrival times from the kernel keep the round trips exact. |

The mark is a length and not a bit, because the kernel may join datagrams and shows the filter only the first. A joined batch that holds a waking packet
is longer than its mark. The mark lies in the connection id, the only part of a packet that is neither masked nor encrypted.

quinn's smoothed round trip now includes the waits of deferred packets, so its loss timers are late. The transport probes urgent packets by itself, with three
pings, which make quinn detect a loss by packet numbers. If a later packet is already acknowledged, it fires quinn's loss timer early instead, which saves the probe's round trip.

## What each change gained

Medians of followers on an 8-core virtual machine, 9 slots, one run each. CPU time varies by about 10% between runs.

| Change | Network | CPU ms a slot | Network thread's wake-ups | Block to head, p99 ms |
| --- | --- | --- | --- | --- |
| Deferrable packets and immediate acknowledgements | 40 processes, packet-level links | 93 to 57 | 646 to 273 | 128 to 112 |
| The same, and the built-in emulation holds datagrams in their receiver | 130 processes, built-in links | 108 to 61 | 913 to 306 | 169 to 139 |

## Overloaded hosts

Fixed probe delays add packets exactly when hosts are late, and late peers looked like a slow uplink. Probes now wait for six times the peers' mean
delay, packets carry that delay, a node reads up to 512 datagrams before any timer, and an emulated uplink's queue travels as a trailer and needs no timer in its sender.
With 130 processes on two cores, the p99 from reveal to stored fell from 3,221 to 697 ms and CPU time from 76 to 55 ms a slot, with one probe a slot. That is one run each, the four
changes were not timed separately, and the builds also differ in the relay.

In a partition, an unanswered dial now sends 3 packets in its 4 s, and all but three unresponsive peers are pinged every 3 s and not every second.

## What failed


- Deferring sync votes. Their sums also confirm contributions, so nodes timed out and flooded single votes. 200 virtual nodes received 28 sums in place of 13, and the full head's p99 rose from 217 to 229 ms.
- Releasing emulated datagrams up to 0.5 ms early. With exact round trips, links of 50 Mbit/s then read 43 to 45.
- Fat link-time optimization with one code generation unit: 76 to 72 ms a slot, within the noise, for a build of 6 minutes. Not kept.

The profile is still flat. Of all CPU time, the network thread's system calls take 24%, allocation 10%, quinn 9%, the transport 6% and the runtime 4%.

## Result

40 processes behind packet-level links on 8 cores, 300,000 validators, 9 slots, 15% large payloads. The new build also has the relay's changes of the same period.
The link emulator forwarded over 1% of the packets late in every run but the one with 48 ms, so the other latencies are only indicative.

| Runs | Build | Follower's CPU ms a slot | Network thread's wake-ups | Block to head, p99 ms | Reveal to stored, p99 ms |
| --- | --- | --- | --- | --- | --- |
| One at a time, alternating | New | 57, 48 | 222, 224 | 108, 105 | 102, 101 |
| | Before | 127 | 631 | 120 | 168 |
| Three builds side by side | New | 67, 61, 62 | 274, 242, 259 | 123, 112, 117 | 189, 129, 187 |
| | Before | 124, 119, 104 | 880, 939, 802 | 108, 102, 111 | 194, 191, 168 |
| | 0.3.0, TCP | 45, 47, 43 | 333, 350, 357 | 123, 117, 125 | 1,080, 1,102, 1,142 |

TCP still takes less CPU time, although it now wakes more often. The new build's higher block p99 in the side-by-side runs is not explained. There, 11 to 16% of its packets were late.

## A preemption that looked like a clock step

The test of the inbox's order failed once in a full test run. A thread that was preempted between reading the two clocks took the difference for a step of the system
clock, and dropped the kernel's timestamps. Forty copies of the inbox tests, looping for 25 s, failed four times; with a third reading that detects the preemption, never.
