# F1021: A numeric retention took missing blocks for a promise (fixed)

An independent model-run test of [K110's fix](K110-explicit-retention-deletes-the-last-copy.md) found it (`unpromised_payloads_without_blocks_are_deleted`). A lone node deleted the last copy of unpromised payloads.

**Cause.** The fix assumed that a node without a segment's blocks had deleted them after a promise, or that others had its payloads. Neither holds after a number under release 0.6.0, after a forced retention, or once a joiner's source has retired.

**Fix.** Only blocks that the node reads show a promise. So that a long retention still deletes, a node fetches and keeps the blocks of the slots that its numeric payload retention covers.

**Cost.** Those blocks, for a number beyond the served checkpoints. A node that lowers `all` frees the payloads whose blocks it lacks only with `force:`.

**Tests.** `payloads_without_their_blocks_stay_under_a_number`, `numeric_payload_retention_keeps_the_blocks_of_its_slots`. The three variants of the script pass on processes.
