# F342: `checkpoint export` replaced an intact file with a damaged download

An independent test of the operator's tools found it, with a proxy that flipped one bit of the state. The export exited with 0, and every node refused the file.

**Cause.** It checked only that all sections were present, since decoding a state needs the keys.

**Fix.** The state's root needs only the root of the keys, which the download has. The export now checks that checkpoint, block and state hash to each other. The node's status must confirm an epoch that the block does not imply.

**Test.** `damaged_download_does_not_replace_an_export`.

**Rerun** on processes: a node started from the file that the damaged export had left in place.

**Cost.** The export hashes the state once.

**Open.** No hash covers the block's signature, and the export has no key to verify it. No fix has been tried. `damaged_block_signature_is_detected_without_keys` is expected to fail.
