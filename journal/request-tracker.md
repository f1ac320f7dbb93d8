# One request tracker for all downloads

## Problem

Forward sync and backfill each had a scheduler of about 660 lines. Both compensated for responses of 11 or 42 MiB that verify only when complete: original, duplicate and
superseded fetches, three kinds of extra probes, pools for large responses, two probe credits, and total timeouts that double. [F152](bugs/F152-trickling-peers-hold-probes.md),
[F258](bugs/F258-probes-share-a-slow-downlink.md) and [F360](bugs/F360-trial-probe-drops-straggler-mark.md) were interactions of those rules, and reads on demand needed a third scheduler.

Figures are on virtual time, from the tests in `protocol/src/sync/tests`, `history/src/backfill/tests.rs` and `simulate-join`, unless they say "processes".

## Pieces

| Question | Rejected | Chosen |
| --- | --- | --- |
| A piece of a payload | Each piece with its own branch and the envelope's signature: a signature check a piece, and the server needs every root for each | The `PayloadHeader` of the relay first, and then plain ranges. The server hashes once, and the chain already verifies such headers. The cost is pieces of 1 MiB above 8 MiB, and one more round trip. |
| Small payloads | A header for each | Whole envelopes while they fit. The two encodings differ in their first offset, so the lists of 0.5.3 decode with the same code. |
| Recognizing 0.5.3 | The handshake's wire version, which the state machines do not get | Its refusal of a new query, at one round trip a peer. A hostile peer can pose as 0.5.3 in both designs. |
| Inventory at 13,000,000 slots | Bitmaps, 6 KB a kind in each answer; the share's seed, which says what a node should hold and not what it has | Ranges, as the difference to the last answer: 30 bytes for one new chunk, under 10 KB for a share of 1/64, and 7 answers for a share of 1/2 |
| Priorities | One tracker with a priority for each request. A fork's refusals would set the backoff and spend the quota of the head's fetches. | One instance for each kind of work |

## The hedging rule

Small pieces do not by themselves tell 28 trickling peers at 8 KB/s from a full downlink of 2 Mbit/s: the bytes arrive alike. Queueing delay could, but a competing download or a hostile
peer causes it too, and the live channel does not get it. So the tracker tests with a second request, and bounds what those tests cost.

| Step | Result |
| --- | --- |
| Progress by time, and not for each 64 KiB. At 40 KB/s a response looked silent for 1.6 s. | A precondition, not measured alone |
| A trial wins at twice its rival's rate, and the rival is cancelled | F258's join took 27.2 s, with a bound of 9.6. A new sender starts with a burst and so wins on a full link; one cancelled rival had 395 of 400 KB. |
| It must also raise the total rate; the rival runs on; trials pause after one that did not | 15 s |
| The same test for every peer | A proven peer at 570 KB/s lost each trial against streams of 100 KB/s, since its own earlier responses had just ended: 25 s for one payload. A peer that has delivered four times as fast is now exempt. |
| Copies of a silent request are never tested | On a link of 2 KB/s the first KiB takes 2.5 s, so each response had a full copy, and 63% was wasted. The copy now ends once the original is not behind. |
| Unverified bytes of a whole payload count as progress | One peer that posed as 0.5.3 and sent junk at 500 KB/s delayed a payload by 51 s. They no longer count against a peer that sends pieces: 6.8 s. |
| Displacing one request makes room | A trickler displaced a silent trial and so left the limit for whole items exceeded for good. The limits are now checked again after each displacement. |
| All peers send a payload's pieces from the start | Beside shards on a nearly full downlink, up to eight senders took the link from them, and a follower's head differed for 24 s. One peer now sends until a piece has arrived. |

One payload of 10 MB at 3 MB/s, behind 12 peers that posed as 0.5.3 and streamed junk, took 18 to 38 s with the old scheduler, and 4.2 to 4.4 s after the sixth step.

## The order of peers

"Fastest first" was wrong for forward sync before any test showed it: peers offer different data, so one fast equivocator with new heads without end would starve the others. All peers take
turns for half of the time, as before, but by a timer and not by a fair queue.

| Wrong guess | What it was |
| --- | --- |
| 16 peers synced at 1.29 times the bound because each new peer starts with a small request | Sharing the size among peers made it 1.37. Responses of one size ended together and left the link idle, since only busy peers drew a random size. With that for all: 1.16 to 1.20. |
| Slow, valid peers were ranked as fast | The test's link reported more progress than a response had |

The two probe credits, for claims with and without gaps, became one: every holder of a share has gaps.

## Mass joins

`simulate-join` with seeds 10 and 11, one run each, against release 0.5.3. A chunk of records has 77 KB.

| Join | p99 over the bound | 0.5.3 | Block at joiners, p99 | 0.5.3 |
| --- | --- | --- | --- | --- |
| 20 joiners, 586 chunks of 400 KB | 1.16 | 1.16 | 103 ms | 105 ms |
| 20 joiners, 2,000 of 77 KB | 1.14 | 1.18 | 109 ms | 105 ms |
| The same with 30 hostile peers, and a sixth behind NAT | 1.21 | 1.25 | 115 ms | 120 ms |
| One joiner beside 24 holders at 1 Gbit/s, 4,219 of 77 KB | 1.09 | 1.11 | 120 ms | 111 ms |
| 20 joiners, holders at 8 Mbit/s, 1,000 of 77 KB | 1.59 | 1.43 | 97 ms | 97 ms |

In those runs holders uploaded too many copies, 1.26 against 1.09 in the last. The first guess was that every peer repeated a silent request, whose item is the rarest. Leaving that to idle peers,
as 0.5.3 did, changed no digit. The simulator's holders recorded their uploads as blocks and announced those of records, so they named none. With that corrected, the last row has 1.45 and 1.10 copies, and the second 1.15.
