# F345: A damaged `lost-items` file was read as an empty one

An independent test of the operator's tools found it. After a withdrawn chunk and one flipped bit in that file, `history verify` exited with 0, and a node with `--history-slots 0` never fetched the chunk.

**Cause.** The start ignored the failed checksum.

**Fix.** It reports the damage, and lists every absent chunk of which a manifest has the root or a payload. Both outlast a withdrawal. A second copy of the file was rejected: on a full disk, creating it would fail the start that frees space.

**Test.** `damaged_list_of_lost_items_is_reported_and_rebuilt`.

**Rerun** on processes: `history verify` exited with 1, and every block and payload returned.

**Cost.** The manifests also have the roots of about 32 chunks before each join. After such damage, or a crash that tears the file, a node with `--history-slots` fetches those too, with their retained payloads.
