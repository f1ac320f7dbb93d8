# F112: a damaged chunk suffix was neither reported nor fetched again

Found by an independent test of the fix for F55. With one flipped bit in `chunk-suffix-64`, `history verify` exited with 0, and the node
refused 192 slots without a warning.

A failed checksum of that file was taken for absence. The store now checks each suffix at a start and for each finalized checkpoint. It
reports damage once, empties the file, and fetches the whole chunk. `history verify` also checks the payloads of a suffix.

Cost: a node reads and hashes up to 255 blocks for each suffix and finalized checkpoint.

Test: `suffix_that_is_damaged_or_ends_at_a_rejoin_is_replaced_by_its_chunk` in `cassowary-storage`.

On the rerun of the first case, no record, block or payload was lost.
