# F194: a start from an old summary held blocks twice

An independent test of the storage fixes damaged an old block in a long stall of finality, and killed the node while it imported the dropped blocks again.
After the next start, the node counted 3,844 blocks instead of 2,303, and its view digest differed from its peers'. Its head was right.

The summary from before the damage and the log after it both had those blocks. The start skipped a single block that it already held, but not a run of stalled blocks. It now skips both.

Test: `start_drops_a_damaged_block_that_the_summary_covers_and_the_justified_state_needs`. In the rerun, the digests were equal within 2 s after each of five such kills. Cost: none.
