# F195: silent peers that fill the peer table delayed a join

An independent test of the history joined beside 70 silent peers and 2 holders. The checkpoint took minutes. Its rerun showed a second cause: in five of five runs, one period record was still missing 120 s after the checkpoint.

## The last item

An overdue request is repeated at an idle peer, and idle unproven peers go first. The silent peers therefore passed the last item among themselves. An idle proven peer now goes first for such a request.

Test: `silent_peers_do_not_keep_the_last_item_from_a_proven_source`. In three reruns, the history was complete at most 3 s after the checkpoint. Cost: none measured.

## The checkpoint

In a full table, a holder stays for 4 s. It is the newest unproven peer, so it was evicted before its turn. The checkpoint took from 26 s to over 200 s.

Keeping a peer's turn across its connections passed the scheduler's test. On processes, two of four joiners still had no checkpoint after 120 s, so that change was not kept.

In a stalled download, a new peer now gets [one request of 2 s](../../docs/backfill.md) out of turn, newest first. It uses the same credit as other requests to unproven peers.

Test: `peer_that_is_evicted_after_4_s_gets_a_turn_among_silent_peers`.

| Rerun with 2 holders | Checkpoint on release 0.5.1, s | With the fix |
| --- | --- | --- |
| 70 silent peers | 99 | 15, 24, 30 |
| 70 trickling peers | Over 120 | 18, 49 |

The joiner still has to come across a holder among those addresses, and a holder that needs over 2 s for one item gains nothing.

Cost: during a stall, up to a third of the requests to unproven peers are such short ones. On a slow downlink, their bytes are wasted.
