# F195: silent peers that fill the peer table delay a join

An independent test of the history joined beside 70 silent peers and 2 holders. The checkpoint took minutes. Its rerun showed a second cause: in five of five runs, one period record was still missing 120 s after the checkpoint.

## The last item (fixed)

An overdue request is repeated at an idle peer, and idle unproven peers go first. The silent peers therefore passed the last item among themselves. An idle proven peer now goes first for such a request.

Test: `silent_peers_do_not_keep_the_last_item_from_a_proven_source`. In three reruns, the history was complete at most 3 s after the checkpoint. Cost: none measured.

## The checkpoint (open)

In a full table, a holder stays for 4 s. It is the newest unproven peer, so it is evicted before its turn. The checkpoint takes from 26 s to over 200 s.

Keeping a peer's turn across its connections passed the scheduler's test. On processes, two of four joiners still had no checkpoint after 120 s, so that change was not kept.

Expected to fail: `peer_that_is_evicted_after_4_s_gets_a_turn_among_silent_peers`.
