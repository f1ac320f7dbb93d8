# F342: `checkpoint export` replaced an intact file with a damaged download

An independent test of the operator's tools found it, with a proxy that flipped one bit of the state. The export exited with 0, and every node refused the file.

**Cause.** It checked only that all sections were present, since decoding a state needs the keys.

**Fix.** The state's root needs only the root of the keys, which the download has. The export now checks that checkpoint, block and state hash to each other. The node's status must confirm an epoch that the block does not imply.

**Test.** `damaged_download_does_not_replace_an_export`.

**Rerun** on processes: a node started from the file that the damaged export had left in place.

**Cost.** The export hashes the state once.

**The rest.** No hash covered the block's signature, and the export has no key to verify it. A flip of one bit in each of the 327,021 bytes of a version 1 anchor showed no other such byte.
Version 2 adds some: the file has the keys of deposits, whose root needs the keys of genesis.

Verifying the signature would need the proposer's key, the scheme and the schedule, and would not cover those keys. A second download can have another checkpoint, and a proxy can damage it in the same way.
So the node sends the file's SHA-256 hash in a header. Release 0.5.3 sends none, and then the export compares the signature with the node's header of that block. Without the header it refuses a file with keys.

**Tests.** `damaged_block_signature_is_detected_with_and_without_a_checksum`, `damaged_key_of_a_deposit_is_detected`.
