# F764: large blocks exceeded the memory limit

**Found by** an independent model-run test, `large_blocks_exceed_memory_limit`: 371 of 256 MiB, with a slashing of 526 KB in each block.

**Cause.** Each finalization decoded all blocks of the newest chunk to extend it. A finalization after a stall also read all its blocks of a chunk at once, and so did a read of old blocks from a peer of 0.5.3. So did a joiner's request for 256 ancestors of its checkpoint, and a start in a stall read up to 512 blocks only to find their slashings.

**Fix.** `ChunkDecoder` and `ChunkEncoder` pass one block at a time, and hold one group of 32 rows. The archiver retains 8 MiB of the blocks that it reads backwards, and reads the others again. A server of ancestors keeps the newest 4 MiB, and a start stops reading at a slashing.

**Cost.** That second read, for a chunk with over 8 MiB of blocks.

**Tests.** `archiving_and_extending_a_chunk_of_large_blocks_stays_within_the_headroom`, `response_takes_only_as_many_large_ancestors_as_it_can_hold`, `start_holds_no_block_of_a_run_after_its_first_slashing`.
