# F56: a node that rejoined could not serve its checkpoints

Found by an independent test of history. A node with `--history-slots 0` rejoined from a `--checkpoint` six epochs ahead, and
then served none of the checkpoints after it.

It wrote a snapshot only 32 epochs after the last, and lacked the blocks from that one to the new checkpoint. It now also writes
one whenever it lacks a block after its newest snapshot, and keeps the blocks of its join chunk (F55).

Cost: one more snapshot for each rejoin.

Test: `node_without_backfill_serves_every_checkpoint_since_its_last_join` in `cassowary-testnet`.

On the rerun of the first case, the new node joined through the rejoined one.
