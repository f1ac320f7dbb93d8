# F28: silent peers stopped the backfill of large payloads

Found by an independent test of history. With payloads of about 6 MB, ten peers that announced everything and delivered nothing
kept a joiner from an idle honest peer.

Responses above 4 MiB shared 36 MiB, for which a size notice was enough, and unproven peers were served first. Four silent peers
held all of it until their timeouts, and the next four took it over.

Proven and unproven peers now have separate pools for large responses, and the fastest proven peer needs none for one request,
so proven peers that turn slow do not stop it either. A peer that waits for a pool keeps later ones out of it, or smaller
requests would starve an honest peer that is still unproven. A payload reserves at most 10 MiB instead of 16.

A source that restarted came back unproven, and waited behind the silent peers again. It now stays proven across one reconnection
for each delivery (`source_stays_proven_across_one_reconnection_for_each_delivery`). That alone left a stall of 74 s, because the old
connection's requests fail after the new one is reported. Those failures no longer count, and the longest stall was 8 s.

Cost: large responses can now take more of the unchanged total of 96 MiB. An honest peer that is unproven, with only large items
missing, still waits for the timeouts of the silent peers before it.

Tests: `silent_peers_do_not_delay_the_large_responses_of_a_proven_source` and
`large_response_gets_its_turn_among_smaller_ones_of_silent_peers` in `cassowary-history`.

On the rerun of the first case, on a loaded machine, the backfill completed in 87 s. The honest peer's upload limit needs about 60 s.
