# F344: The loss of a chunk suffix's file went unnoticed

An independent test of the operator's tools found it. After the removal of `chunk-suffix-64`, `history verify` exited with 0, and a node with `--history-slots 0` never served those 192 blocks again.

**Cause.** Only the directory listed the suffixes.

**First fix.** A stored payload without a chunk or suffix counted as damage. That failed once the payloads had left the retention.

**Fix.** The manifest lists every [part](../history-parts.md), and a start marks one whose file is missing as damaged.

**Test.** `lost_file_of_the_join_chunk_is_reported_and_replaced_at_any_retention`, whose second case was the expected failure.
