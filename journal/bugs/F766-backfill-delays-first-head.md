# F766: The backfill delayed a joiner's first head by a quarter (fixed)

An independent model-run test found it on release 0.6.0, on home links with unfinalized payloads of 1.5 MB.

**Cause.** Only senders ranked live data above history. Blocks and payloads came from other peers than the backfill, so both competed on the joiner's downlink.

**Fix.** The transport reports the rate of the live channel's responses. While that is at least a sixteenth of the highest total rate, the backfill begins only the items that a client waits for.
Peers cause those responses, so the pauses take at most a minute and then half of the time. In that test, the first head now takes 32.3 s beside a backfill, and 31.9 s without.

The first version cleared the time of the last progress at each pause. A model-labelled review found that a short pause every two seconds would then hide a stall, and prevent the search for peers.

**Cost.** The history is verified later by the part of the link that the live responses leave unused.

**Tests.** `backfill_pauses_for_live_responses_but_keeps_half_of_the_time`, `item_that_a_client_needs_is_requested_during_a_pause` and `short_pauses_do_not_hide_a_stall`.
