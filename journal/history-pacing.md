# Pacing history on real links

The upload order and the window have since changed; see [history-credit](history-credit.md).

## Problem

Release 0.3.0 needed 192 to 198 s for 20 joiners of 235 MB on home links, where the bandwidth allows 31.3 s. The QUIC
transport alone brought the slowest joiner to between 53 and 58 s. History still guessed its link from response times: a server
window, a stall timer, a list of unread peers, a ramp for joiners and a congestion state that hid items from polls.

"Processes" is `scenarios/links/small-join.toml` on 8 cores, which are 80% busy during the join. "Virtual" is
`cassowary simulate-join`, which has no checkpoint and no CPU time. With 20 joiners, the p99 is the slowest.

## Options for the server

| Option | Result |
| --- | --- |
| Hand every response to the uplink | Not built. 20 peers of a 1 Mbit/s holder would each wait 64 s for a chunk, and choose it blindly. |
| The uplink sends the oldest response first | Not built. Each response then arrives at the sender's full rate, and three at once overflow a home downlink. |
| A budget from the bytes that were delivered | Not built. Unread responses occupy it, which needs the stall timer again. |
| The transport reports the bytes that wait for the uplink | Kept. A response that waits for its receiver is not among them. |

## Each step, on processes

One run a row with seed 1, in the dev profile; the first and last rows have seeds 1 to 3.

| Step | Slowest verified | Median | Slowest head |
| --- | --- | --- | --- |
| QUIC, history unchanged | 58.1, 56.7, 52.5 s | 49.3, 49.4, 48.9 s | 11.7, 14.3, 17.4 s |
| Uploads by the backlog, announcements, checkpoints first in the uplink | 50.7 s | 41.4 s | 33.5 s |
| The receiver's window; other peers confirm the uplink's rate | 50.7 s | 42.9 s | 16.8 s |
| Joining responses do not wait for the backlog; half of the peers confirm the rate | 47.1 s | 41.6 s | 9.5 s |
| A third of the peers confirm the rate; pieces in fewer round trips (seeds 1 to 3; 2 and 3 in the release profile) | 54.1, 45.3, 51.2 s | 47.4, 39.4, 46.9 s | 10.5, 12.0, 8.8 s |

The target of 44 s is missed on this machine. Seed 1 took 47.1 s and later 54.1 s, and the cause is not established. The later build has
the floor that is described below, but seed 3 was as slow without it. The virtual machine lost 11% of its busy time to its host.

- **A weight in the fair queue did not put the head first.** Forward sync is a chain of 10 to 30 requests, and each waited for
  room in the backlog. Those responses now wait only for each other.
- **The uplink's estimate was the largest loss.** A connection that opens under load has too high a minimum round trip, and
  then shows no queue. The estimate reached 49 MB/s on a link of 6.25. Even 1.25 times the rate fills the queue for 400 ms,
  after which the rate halves.

## One change at a time, on virtual time

The slowest joiner, for two or three seeds. Seeds differ by about 3 s.

| Uplink's estimate | Slowest |
| --- | --- |
| The highest bound of any peer, window target 10 ms | 48.3, 51.3, 48.5 s |
| At most 1.3 times that of the best twelfth, window target 10 ms | 43.6, 39.5 s |
| The same, target 20 ms | 39.0, 38.8, 40.1 s |
| The same, and a queue lowers it to 80% and not 50% | 43.9, 45.2, 41.0 s |
| At most 1.1 times that of the best third (kept, for bulk transfers) | 36.4, 37.3, 37.0 s |

| Change to the third row | Slowest | Holders' copies |
| --- | --- | --- |
| None (an earlier build) | 40.7, 37.7 s | 1.14, 1.20 |
| No window | 40.9, 38.3 s | 1.15, 1.17 |
| Holders do not name their uploads | 39.5, 37.5 s | 1.46, 1.48 |
| Announcements 0.6 s apart, as polls were | 42.3, 42.5 s | 1.22, 1.23 |
| Backlog of 0.25 s; 1 s | 37.2, 40.8; 39.4, 39.5 s | 1.20, 1.24; 1.13, 1.15 |
| Requests wait 1.5 s, not 0.75 | 38.0, 38.9 s | 1.18, 1.23 |
| A peer's share covers 1.5 s, not 0.75 | 45.1, 44.8 s | 1.16, 1.21 |
| Two requests at every peer, which wait 2.25 s | 42.0, 38.4, 39.0 s | 1.23 to 1.25 |

Naming uploads replaces hiding them. It needs no congestion state, cannot idle a holder, and cannot be used to withhold an item.
Deeper pipelines were meant to help distant joiners, and helped near ones more.

## The window

One joiner at 100 Mbit/s beside 24 holders at 1 Gbit/s, on virtual time, with three seeds and four blocks a second:

| Window | Time / bound | Added to a block's median | To its p99 |
| --- | --- | --- | --- |
| None | 1.12 to 1.14 | 24 to 34 ms | 41 to 44 ms |
| Target 20 ms (kept) | 1.12 | 20 to 24 ms | 29 to 42 ms |
| The same, falling to 70% and growing slowly | 1.15 to 1.27 | 13 to 20 ms | 42 to 47 ms |
| Target 8 ms, growing slowly | 1.33 to 1.38 | 8 to 22 ms | 38 to 44 ms |

The window gains little, and no setting brings the p99 within 20 ms. The likely cause is that each sender starts a response with up
to 128 KiB at twice its window's rate, which a count of requests cannot limit. Pacing by flow-control credit is untried.
In a swarm the uplinks are the limit, and the join adds 3 to 10 ms to the joiners' p99 and 0 to 6 ms to the holders'.

## Hostile peers

The model's test with 30 forgers and slow holders failed at 1.165 times the needed bytes. Duplicates of stragglers were the first
guess, but were 27 of 1,408 wasted chunks. One joiner had spent 41 trials on forgers while its first honest trial waited for a holder.

| Change | Mean, most bytes |
| --- | --- |
| A busy peer keeps its turn | 1.087, 1.165 |
| The credit refills more slowly with many proven peers | 1.074, 1.153 |
| Four trials a second without any proven peer, not eight | Within the test's 1.15 |

The trial credit stays beside the shared `FairBudget`, which would give new identities half of the requests. The deadline for a whole
request stays too, since a progress timeout never ends a trickle. Stragglers had to leave the window: 20 silent peers held all of it.

## Distance to the bound

| Stage | Time | Source |
| --- | --- | --- |
| Bandwidth bound | 31.3 s | |
| Headers, acknowledgements, losses and announcements | +2.6 s | 1.085 bytes on the wire for each; the virtual median is 33.5 to 34.2 s |
| The slowest joiner's distance from its peers | +3 to 5 s | The virtual p99 is 36.9, 38.1 and 39.1 s on new seeds |
| Downloading the checkpoint first | +2 s, at most 7 | Processes |
| Uploading states, finalized blocks and live payloads | About +1 s | Estimated from 3.7 MB a state |
| Unexplained; 29 processes share 8 cores and a disk | +2 to 10 s | The rest of the processes' median |

## Hard joins

One run each, on processes.

| Join | Result |
| --- | --- |
| `links/hard-join.toml`: a killed holder, firewalls and hostile peers | Slowest 51.2 s, head 14.1 s, 1.01 times the bytes |
| One holder at 1 Mbit/s, 6 joiners, 12 MB | 153 s, 1.57 times the bound |
| BLS, 1,024 validators, 4 joiners, 8.7 MB | 9.3 s |
| Payloads of 130 KB, 4 joiners, 1,473 MB | Three finished; the fastest took 150 s and the median 159 s, with a bound of 118 s. The run ended 156 s after the fourth started, before it finished. One joiner's log shows all blocks by its fourth slot. |
| A fifth of `hosts/outnumbered-join.toml`, 160 processes on 8 saturated cores | 87% verified after 156 s, with a bound of 70 s: a miss |

The last one first reached 61% in 172 s, at a falling rate. Scheduling delay looked like a queue, and the uplink's estimate decayed
to 255 KB/s on loopback. Delay alone now lowers it to no less than 40% of its peak.

`simulate-join` with 300 joiners of the full history was stopped unfinished after 22 minutes and 110 CPU minutes, and gave no figure.
With `--joiners 300 --chunks 300 --followers 40` (120 MB), the p99 was 24.1 s, 1.27 times the bound, and holders uploaded 1.59 copies.
