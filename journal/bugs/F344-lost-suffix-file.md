# F344: The loss of a chunk suffix's file went unnoticed

An independent test of the operator's tools found it. After the removal of `chunk-suffix-64`, `history verify` exited with 0, and a node with `--history-slots 0` never served those 192 blocks again.

**Cause.** Only the directory lists the suffixes.

**Fix.** A payload is committed only with its chunk, its suffix or an entry in `lost-items`. A start that finds one with none of them reports damage, and backfill fetches the chunk.

**Test.** `lost_suffix_file_is_reported_and_replaced_by_its_chunk`.

**Rerun** on processes: `history verify` exited with 1, and every block and payload returned.

**Open.** Once its payloads have left the retention, nothing shows that a suffix existed. A list in the manifest would change its format, and has not been tried. A larger `--history-slots` fetches the chunk. `lost_suffix_file_without_retained_payloads_is_reported` is expected to fail.
