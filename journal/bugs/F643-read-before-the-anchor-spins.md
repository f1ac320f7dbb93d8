# F643: A read before the anchor kept the history thread busy (fixed)

Seed 50008 of `reads` found it. A restarted node serves its stored records before its chain has loaded, so a client can already ask it for a block that other nodes hold.

**Cause.** The fetcher sends nothing without an anchor, but still reported its tracker's deadline, which only sending advances. The service was then polled without a pause until the anchor arrived or the read timed out. No answer was wrong.

**Fix.** That deadline counts only while there is an anchor.

**Test.** That seed, in `every_block_and_payload_is_read_from_a_node_without_them`.
