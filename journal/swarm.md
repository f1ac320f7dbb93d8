# Backfill as a swarm

## Problem

300 joiners need 1.7 GB each from 4 holders that upload 25 MB/s together. From the holders alone that
takes 5.6 hours. With the joiners' own upload the bound is 134 s. Twelve faster peers lie, and come back
under a new identity after each ban.

All figures below are from the virtual-time model in `crates/history/tests/swarm`, as the p99 time over
the bandwidth bound, unless they say "processes".

## Order

30 joiners, 4,219 chunks, bound 127 s:

| Order | p99 / bound | Bytes | Holder uploads per chunk |
| --- | --- | --- | --- |
| Newest first, holders alone | 17.6 | 1.48 | 26.7 |
| Newest first, joiners serve too | 8.9 | 1.24 | 14.9 |
| Rarest first, joiners serve too | 1.10 | 1.03 | 1.14 |

Serving alone gains a factor of 2: under newest first all joiners reach the same frontier and ask the
holders for the same chunks. The order gains the other factor of 8. Newest first stays as
`DownloadOrder::NewestFirst`. Its extra bytes come mostly from hostile peers, whose credit refills with
time.

## Tuning

Each row changes one constant. "Slow" is 40 joiners, 600 chunks and holders at 12 Mbit/s, where the
holders are the bound; "small" is 40 joiners and 1,500 chunks; "one" is a single joiner. One seed each;
other seeds move "slow" by up to 0.08.

| Change | Small | Slow | Slow: holder uploads | One | Kept |
| --- | --- | --- | --- | --- | --- |
| First version | 1.20 | 1.38 | 1.32 | 1.22 (4,219 chunks) | |
| 4 newest chunks first, not 32 | 1.17 | 1.26 | 1.21 | 1.24 | yes |
| Queue time 0.3 s, not 0.75 | 1.13 | 1.27 | 1.22 | 1.62 | no |
| Upload window from 2, not 4 | 1.17 | 1.34 | 1.21 | 1.29 | no |
| With 4 newest: client target latency 1.1 s, not 0.75 | 1.15 | 1.26 | 1.21 | 1.25 | no |
| With 4 newest: upload target time 0.9 s, not 0.5 | 1.09 | 1.25 | 1.21 | 1.11 | yes |

- A bias to recent slots costs holder uploads directly, because every joiner has the same bias.
- A short queue keeps the choice of the rarest chunk fresh, but refuses a single joiner's pipeline.
- The guess that the client's window limited a single joiner was wrong. The server's did: equal
  responses that share a link finish together, and the link then idles for a round trip.
- The remaining duplicate uploads are about constant (1.31 at 600 chunks, 1.10 at 2,000, with 150
  joiners). They fit the last chunks being requested by several joiners before any has announced them.
  Letting the holder choose the chunk could remove them. It was not built, because at the reference load
  the joiners' upload is the bound.

## Hostile peers

- A per-peer allowance alone does not bound waste, since identities are free: 12 peers that reconnect
  twice a second could send 1.3 GB to each joiner in 134 s. All unproven peers therefore share one credit
  that refills with time. They cost 3% of the bytes and 0.02 of the bound.
- The first allowance counted only requests in flight. A test expected one forged response and saw 8:
  the peer's first chunk had no block to forge, so it was correct, and the peer then answered faster than
  verification ran. The allowance now counts a request until it is stored.
- A response limit of the largest valid chunk, 36 MiB, would allow two requests in 96 MiB. Requests
  reserve 1 MiB, and a server answers with the length if that is too little.

## On processes

`scenarios/hostile-swarm.toml`, one run of the dev profile on a 32-core machine with a load average of
40 to 65 from other work: 24 joiners at 50 Mbit/s up, 4 holders at 25, about 150 MB of history, so a
bound of about 22 s. Backfill took 21.6 to 25.3 s. From process start, the head took at most 12.6 s and
verified history 30.1 s. Joiners peaked at 82 MiB and holders at 67 MiB, with no violation.

`bench backfill` on the same loaded machine took 7.4, 7.8 and 9.3 s, 21 CPU seconds and 184 MiB. The
service's own thread used about 2% of that CPU time.

## Availability

Peers are polled with the whole bitmap, 530 bytes for the reference history. Pushed deltas would be
fresher, but need subscriptions and their repair, and would wake nodes that miss nothing.

## Serving needs to know when a response has left

`Respond` was fire and forget, so a slow holder would have queued every response in the transport, in
arrival order. `NetworkEvent::ResponseFinished` lets the service keep the queue and make it fair.

## The three orders on processes

12 joiners, 2 holders and 23 MB, with a bound of 9.2 s, one run each: rarest first 21 s, newest first
56 s, newest first from the holders alone 108 s. Serving gains a factor of 1.9 and the order 2.7. The
model's factor of 8 for the order needs more joiners and a longer history.

## Searching for peers

With `--history-slots 0`, the chunk and the period of the anchor counted as missing. A thousand such
nodes searched for holders every second, and the connection churn saturated their machines. They now miss
nothing. Other nodes back off while their sources do not change, and stop at 24 candidates, so that
joiners do not evict the peers that bring them blocks. In the model that moved the reference load from
140 or 141 s to between 142 and 148 s, and 30 joiners from 139 s to 133 s.

## A trickle that was silence

The hostile `trickle` peer ran at 1.25 KB/s, but the rate limit pays for whole 32 KB frames, so its first
byte was due after the request's timeout. It now sends a frame every 4 s, and a test counts its bytes on
a real socket.

## 300 joiners among 400 hostile peers

`scenarios/hosts/outnumbered-join.toml`, one run a row, with a bound of 71 s. The rows differ in hosts too.

| Commit | Hosts | p99 to head | p99 to verified | p99 of the bytes, relative to the fewest |
| --- | --- | --- | --- | --- |
| Before | 81 | 116 s; three joiners never finished | 154 s | 1.19 |
| 92f858b: checkpoint searches every 2 s | 33 | 76 s | 125 s | 1.20 |
| 9fa0635: sources, slots, scores and credit | 33 | 33 s | 131 s | 1.10 |
| 082388d: also pacing | 60 | 31 s | 119 s | 1.12 |
| e97a6de: also the changes to seeding, and 24 candidates | 60 | 29.5 s | 116 s | 1.09 |
| 31b5fae: peers without items are no candidates | 60 | 38 s | 112 s | 1.09 |

**Finding honest peers.** Four of 404 nodes that advertised complete history were honest, and no dial
preferred the partial ones. A joiner's own dials counted against the 8 slots for others'
searches, so full joiners refused each other. Answering polls earned the same score as delivering chunks.
A served epoch in the peer record was rejected, because a hostile peer can claim any. Nodes instead recommend
the peers that they have verified: a lying majority then costs its share of the dials, not nearly all of them.

**Bytes.** 60 forged chunks are 1.4% of the reference history and 16% of this one. The credit now follows
progress. It is split by whether a claim has gaps, so that forgers of one kind cannot block the trials of
the other; forgers of both kinds would get both credits. Sorting unproven peers by their failures first was a
mistake that the simulator found: new identities have none, so an honest peer with one timeout never had a turn.

**Seeding.** The logs showed 1.5 new chunks a second while joiners arrived, of a possible 10. The first guess
was that each new joiner took the same checkpoint, period records and newest chunks from the holders.

| Change | Model: 400 chunks, holders at 5 Mbit/s, p99 / bound | Holder uploads |
| --- | --- | --- |
| Neither | 2.38 | 1.92 |
| A congested holder hides recent uploads | 2.44 | 2.02 |
| The stall time follows the link | 1.28 | 1.24 |
| Both | 1.26 | 1.22 |

The larger cause in the model was the fixed stall time. Four responses took over 2 s, so all counted as unread,
and the holder started four more every 2 s. The model has no checkpoints or period records, so it cannot show most
of what hiding is for. With one holder and 72 joiner processes, hiding and deferring checkpoints gave 12%
verified after 48 s against 9%, and a slowest head of 21 s against 16 s (one run each). The first version
of hiding was 2.7 times the bound in the small model: an item that one holder hid looked rarest at the others.
Rarity now counts only downloading peers.

**Joiners without inbound connections** got 3 chunks a second, and the others 7. They were behind, so every
peer had something for them, and they stopped searching at 12 sources. All now search up to 24 candidates.
That gave them about 4 chunks a second, and they are still the only joiners above 1.5 times the bound. Peers
that say they are downloading but announce nothing counted as candidates, and a fifth of the hostile ones do
that. They no longer count. In one run, the p99 to verified fell by 4 s and that to the head rose by 9 s; neither
is known to exceed the variation between runs. Ten of the 75 and five of the other 225 were above 1.5 times the bound.

**The holders alone.** The same scenario with `--backfill-order holders-only` verified 0.5% on the median joiner in
256 s. Beside the expected violations of progress, the checker reported one of P4: no node had banned a
`fake-history` peer. Those peers claim to be downloading, so joiners in this mode never ask them for a chunk. Their
attacks were recorded up to 47 s before the run began, when only the `unread-requests` peers send chunk requests. So a
hostile peer counted an answer to another hostile peer as an attack.

An attack now names its target, and the checker leaves out those on recorded attackers. Counting only attacks on known
honest identities was rejected, because a node with an unexpected identity would escape the check. In a run of 102
processes, 560 of 1,579 answers counted as attacks had gone to `unread-requests` peers. They included all 140 of the `trickle` peers:
the floods used up their 8 KB/s, so the old check had also hidden that no node ever asked one. Floods now go only to
peers that have sent a request. The rows above were therefore probably measured without effective `trickle` peers.
