# F31: a node with `--history-slots` refused a verified record (fixed)

Found by an independent test of the clients. A joiner with `--history-slots 1024` answered 503 without end for a verified slot
against the checkpoint that it had joined from. A proof through a checkpoint's `block_roots` needs the roots of its oldest slots, which only a chunk
outside the limit had.

The first fix kept those roots for every checkpoint from the join on. Earlier checkpoints stayed refused: fetching 32 more chunks only moves the same edge.

The edge is gone now that a slot costs a record instead of a block. Every node has all records, and `--history-slots` has no effect ([shares.md](../shares.md)).
Only `devnet` can still limit a node's backfill, so that many fit on one machine.

Test: `joiner_proves_against_a_checkpoint_before_its_join` in `cassowary-storage`.
