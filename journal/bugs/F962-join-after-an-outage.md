# F962: A join after an outage waited 20 s for its span (fixed)

An independent model-run test found it, also in release 0.6.0: three of three joins took 21 s instead of 0.3. No answer was wrong.

**Cause.** A holder looked for a block's parent only in the 256 slots before it. After a longer gap, every holder offered the span and refused the request, so the joiner waited before it asked for a replay.

**Fix.** The holder skips stored slots without blocks. Joins then took 0.2 to 0.4 s.

**Test.** `holder_serves_a_span_with_over_a_chunk_of_skipped_slots`. `checkpoint_is_replayed_by_a_peer_if_no_peer_serves_its_span` had relied on the bug, and now uses a holder that joined after the base.
