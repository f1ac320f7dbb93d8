# F106: a partial chunk left the verified ranges 8,192 slots after a short jump

Found by an independent test of the fix for F1, which caused it. A node rejoined 200 slots ahead, and no peer had the rest of its last chunk.
Once the chain had advanced by 8,192 slots, 161 verified slots got 503.

A partial chunk is linked through the roots of all its 256 slots. Those after the stored part came only from the current anchor's
`block_roots`, which drop them in time. The fix for F1 had also replaced the test of this case with one that fetched the chunk first.

The store now retains the last anchor that has those roots, until the chunk is whole, and uses them to link the chunk and to build its
proofs. They are not trusted: the chunk's root must still fold to the current anchor's summary. Anchors that 0.4.0 retained serve too.

Cost: one file of 300 KB, also in memory, for each such chunk.

Tests: `verified_slots_stay_readable_after_any_anchor_jump_within_block_roots`, which is the replaced test for such moves, and
`verified_slots_stay_readable_without_a_peer_after_any_moves_within_block_roots`, in `cassowary-storage`.

On the rerun of the first case, all 416 slots were still served.
