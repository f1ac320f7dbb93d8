# Equal progress in a mass join

## Problem

After [history-pacing](history-pacing.md), the slowest of 20 joiners needed 47.7 s where the bandwidth allows 31.3, and the outnumbered join took 1.53 times its bound.
A timeline of the uplinks showed that they were 98% used. The tail was therefore a matter of shares: all joiners finished at about the same moment, so the
earliest took longest, and distant and firewalled ones received less than they uploaded.

"Virtual" is `cassowary simulate-join`. "Processes" is `scenarios/links/small-join.toml` with seed 1 on an 8-core virtual machine, which is 80% busy during the
join; later rows start its joiners two slots sooner. The old build is in the release profile, and all others in the dev profile. Figures are single runs unless several are given.
The transport changed between some rows. Runs of one build differ by up to 3 s, and a machine that lost half of its busy time to its host was 7 s slower.

## Who is served next

| Order; slowest joiner on virtual time, seeds 10 to 13 | Seconds |
| --- | --- |
| Start-time fair queue | 37.7, 36.8, 36.2, 35.6 |
| The same, and an idle peer saves up 4 MB | 37.2, 36.6, 36.3, 36.3 |
| Deficit round robin with 2 MB of savings | 36.5, 35.6, 34.6, 34.6 |
| The same, and a peer earns 80% of its uploads (kept, with 90%) | 36.1, 35.6, 34.8, 34.9 |
| 100%, a backlog of 0.25 s, and requests wait 1.5 s | 34.6, 35.7, 35.9, 34.8; holders upload 1.28 copies, not 1.18 |
| 100%, and deeper pipelines | 36.7, 35.3, 36.7, 34.9 |

Savings gained nothing in the shared `FairBudget`. Its virtual time advances by the waiting keys only, and most peers have a response in flight instead.
The upload queue therefore has its own order. Credit for uploads shows no gain among honest equals. It is there for peers that only take, and its own share of the next figure was not measured.
With 100 joiners among 135 hostile peers, the new order lowered the p99 from 1.31 to 1.21 times the bound. Before, seven of the slowest eight were firewalled.

Two faults were fixed first. A discarded response counted as read, and a reconnection renewed a joiner's weight. The network now keeps a `TransferAccount` in the peer's record.
A new identity still gets a new joiner's weight.

## Each step, on processes

| Step | Slowest | Median |
| --- | --- | --- |
| Before | 47.7 s | 41.3 s |
| Credit, the source window and fewer announcements | 41.2, 42.8 s | 37.2, 37.1 s |
| Checkpoint pieces compressed from 3.74 to 1.44 MB, and fetched in fewer round trips | 41.2, 41.8 s | 35.8, 37.5 s |
| The transport shares TCP's increase among transfers | 43.1, 46.1 s | 37.5, 38.8 s |
| It does so only behind a queue | 39.3, 41.7 s | 35.6, 38.2 s |
| Alternated with the next row: the same with larger block requests; the final build | 39.3, 42.1 s | 35.1, 38.1 s |
| Before, again | 42.8, 46.2 s | 38.1, 39.3 s |

The aim of 38 s is missed. In the better runs, only the two joiners of the most distant region exceed it.

| Stage, in the run of 39.3 s | Median joiner | Slowest |
| --- | --- | --- |
| Bandwidth bound | 30.8 s | 30.8 s |
| Wire overhead of 10% and the first chunk, less the help of finished joiners (virtual median) | +2.1 | +2.1 |
| Connecting and the checkpoint (logs) | +0.8 | +3.3 |
| The rest: states, finalized blocks and live traffic on the uplinks | +1.4 | +1.4 |
| The rest for the slowest: a round trip between two responses of each peer | | +1.7 |

CPU time for each byte did not fall: a joiner uses 2.1 to 2.3 s a slot, against 2.2 before in the release profile. The network thread, with the emulated link, has 63% of it,
verifying and storing 20%, and the history thread 12%. No function has over 6%.

## A joiner that fills its downlink

Milliseconds added to a block's p99 on virtual time, seeds 1 to 4, with `--joiners 1 --chunks 1000 --block-interval-ms 250`. The limit is 20.

| Window | 24 holders at 1 Gbit/s | 12 on home links | 4 on home links |
| --- | --- | --- | --- |
| None | 39, 25, 31, 43 | 43, 22, 21, 37 | 16, 17, 17, 15 |
| It counts peers, not requests, from 1 | 20, 19, 19, 19 | | 40, 44, 30, 46 |
| It first waits 3 s for the peak rate | 27, 24, 34, 43 | 35, 32, 21, 37 | 58, 38, 22, 37 |
| Instead: a smoothed peak, from 4, only beside a fast source, and not while the peak rises (kept) | 23, 17, 34, 19 | 22, 37, 17, 21 | 23, 15, 26, 17 |

Five of twelve runs meet the limit. A sender that is never idle regulates the queue itself, whereas one that restarts sends a whole window at once.
The second row trusts delay too much: under delay from another cause, it closes on the first peers and stays there. A rate that the receiver names in each request is untried.

## 300 joiners

| Run | p99 |
| --- | --- |
| Virtual, full history: `--joiners 300 --chunks 4219 --arrival-seconds 60 --followers 200 --hostile 12 --kill-holder --outage-seconds 36` | 315 s, 1.18 times the bound, on the first build with credit. A repeat on a later build was stopped unfinished after 13 minutes. |
| Virtual, among 3,000 nodes without history, with rates and sizes scaled down | Every joiner within about 1.03 times the bound, so the search needed no change |
| Processes, 235 MB, among 620 nodes on 60 busy machines | 2.36 times the bound (median 1.40); head after 56 s |

The full history takes 11 minutes on 8 cores and 78 CPU minutes. Its profile is flat. The simulator now allocates once for a batch of packets and sorts a vector instead of keeping a tree;
fewer announcements and the transport's deferred wake-ups also contribute. Their separate gains were not measured.

In the run on processes, checkpoints took at most 5.6 s at the p99. Most of the slowest joiners shared two machines, and their rates fit a window that had closed early. Other joiners
caught up by only one epoch a second. A test reproduces that: among 48 peers that each take 0.5 s, every turn asked for 32 blocks. Requests for finalized blocks now take their size from any
peer's last response. Both causes are inferred from logs, and that run was not repeated.

## Hard joins

| Join, on processes | Slowest | Bound |
| --- | --- | --- |
| `links/hard-join.toml` | 45.9 s; head 11.2 s | 30.9 s with the killed holder |
| One holder at 1 Mbit/s, 6 joiners, 11.6 MB | 146, 135 s | 93, 92 s |
| BLS, 1,024 validators, 4 joiners, 8.2 MB | 4.9, 7.1 s | 1.3 s |
| A fifth of `hosts/outnumbered-join.toml`, without delays | 100.6 s on the old build. All joiners finish on the final one, whose times were not read. | 69.4 s |
| Payloads of 130 KB, 10 joiners, 1,473 MB | 215 s | 168 s |
| The same with compressed responses, 862 MB, on a less disturbed machine | 121 s | 98 s |
| `links/home-join-payloads.toml` on two machines | 131 to 138 s for the ten joiners of one | 115 s |

In the last run all 20 joiners finished. The other machine's disk then filled and its record was lost, so the run was not merged and its promises were not checked.

## Wrong guesses

- That the outnumbered join still stalled. Its miss of 87% in 156 s did not reproduce on the old build.
- That fewer announcements cost `bench backfill` a second. Its holders report complete history just before they serve their checkpoint, and a refusal was retried after 1 s. The first is now retried after 0.2 s.
