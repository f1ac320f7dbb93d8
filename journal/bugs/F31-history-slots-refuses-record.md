# F31: a node with `--history-slots` refused a verified record

Found by an independent test of the clients. A joiner with `--history-slots 1024` answered 503 without end for a verified slot
against the checkpoint that it had joined from.

A proof through a checkpoint's `block_roots` needs the roots of its oldest slots. Once the anchor had moved, only a chunk
outside `--history-slots` had them. The store now retains an anchor whose successor drops such roots, and compares the tree that
it builds from them with the checkpoint's state. That covers every checkpoint from the join on.

Still refused, as pruned: a checkpoint before the join whose 8,192 slots reach beyond the limit. No anchor of the node ever had
those roots. Downloading 32 more chunks was rejected: they would be verified slots with the same problem, and a node whose peers
have the same limit would never be complete. `joiner_with_history_slots_proves_against_a_checkpoint_before_its_join` shows this case, and
is expected to fail.

Cost: up to two files of 300 KB for each join, which are also held in memory.

Test: `joiner_with_history_slots_proves_against_each_checkpoint_since_its_join` in `cassowary-storage`.

On the rerun of the first case, the slot got 200 and the light client printed its records.
