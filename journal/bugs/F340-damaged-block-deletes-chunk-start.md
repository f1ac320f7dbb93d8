# F340: One damaged block made a node with `--history-slots` delete the start of its chunk

An independent test of the operator's tools found it. A follower with `--history-slots 0` had one flipped bit in block 452 during a stall. When finality returned, it lost blocks 256 to 452 and their payloads for good, and reported a complete history. 0.5.1 does the same.

**Cause.** The archive took the damaged block for the start of the chain store, as at a join. It wrote the later blocks as a suffix and released the whole chunk.

**Fix.** A chunk with a damaged block, or a damaged parent of its first, is listed in `lost-items`, so backfill fetches it. The chain store keeps its blocks and payloads as long as for any other needed chunk.

**Tests.** `damaged_block_costs_no_other_block_or_payload_of_its_chunk`, `damaged_block_whose_chunk_no_peer_has_releases_the_source_after_a_period`.

**Rerun** on processes: no block or payload was lost.

**Cost.** While no peer has the chunk, `chain/` holds up to 8,192 more slots. After that only a peer can restore the blocks before the damaged one, which no parent roots link to the anchor.
