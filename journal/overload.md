# Timeouts under overload

## The problem

500 nodes on 21 one-core hosts, a twelfth of `scenarios/hosts/one-core-hosts.toml`, collapsed on commit 90163bc. Every host was fully busy
from the first slot, the median block took 2.1 s to the head, and the network never recovered. The same density on one machine
had passed, because loopback is cheap. On these hosts a tunnel takes about 30 µs for each packet, and a host passes 90,000 a slot.

We first guessed that the steady cost was too high. The counters of five nodes showed a feedback loop instead:

| Per node and slot | Collapsed, 051efb5 | With the slack |
| --- | --- | --- |
| Queries for shards | 160 to 279 | 0 to 11 |
| Repaired stripes | 22 to 100 | 0 to 3 |
| PTC messages | 93 to 124 | 5 to 13 |
| Messages requested after an announcement | 159 to 397 | 0 to 7 |
| Frames that change providers or collectors | 60 to 79 | 0 to 2 |
| CPU time, ms | 192 to 201 | 57 to 78 |
| Busy share of the host | 100% | 23 to 32% |

Building the trees overloaded the hosts once. Each timeout then blamed a peer and sent more packets, which kept every peer late.

## Options

- **Longer timeouts.** Not tried: the tail targets need repairs within 30 ms.
- **A timeout for stripes that follows the lateness of the last payload.** It was on main for 20 minutes, until 4a216cb. It fed on its own repairs:
  among 620 nodes on idle hosts, a quarter stored most payloads 1.7 s after the reveal. 600 nodes on virtual time did not show it.
- **One signal from the transport**, the median excess round trip, added to every timeout that causes traffic. Acknowledgements do not
  wait for the relay, so the signal cannot feed on itself, and a minority of peers cannot move a median. We kept this.

The run with the slack also had the uplink measurement of fa68045, so the table does not separate the two.

## Heals

The slack ended the collapse, but the slowest host has only 2.3 times the capacity that a steady slot needs. One run each, after a partition of four slots:

| Build | Heads equal after, slots | Median host in the heal's slot |
| --- | --- | --- |
| The slack | 4.5 | 87% |
| Also fetches that wait for the status round trip, and fewer statuses (220044c) | 1.2 | 69% |
| Also no extra vote providers, a short backoff for collectors, and fewer packets for a failed dial (a06cef5; one host lost) | 0.5 | 55% |

One node kept a slack of 1.07 s for ten slots, probably because a round trip only decays with new samples. Samples older than 24 s now count as zero.

## The full size still fails

A twelfth of the scenario was too small a rehearsal. At 6,000 nodes, on 0a3f802, the median host was 40% busy in a steady slot instead of 25%, and the heal took
[3.6 slots](../docs/performance.md#24-nodes-on-a-core). Of the last 13 nodes, 11 were on one host. We have no profile of that run.
