# K27: a running node exits on damage that its next start repairs

The project's own documents listed three cases. All are fixed. No script on processes exists for the first two.

**The finalized state cannot be rebuilt.** A start downloads it again, and that code belongs to the driver. But a running node has the state in memory, so the repair now stores it
as a join would. It still exits if the damage is found while a later checkpoint is stored and not yet reported, since the state in memory is then too old.
Test: `lost_finalized_state_is_stored_again_from_memory`, which replaces the assertion that the node stops.

**Over 4 repairs in one epoch.** The limit exists to end a loop, and a repair of other damage is none. Only repairs for the same cause count now.
Test: `damage_to_many_records_in_one_epoch_does_not_stop_the_node`.

## A damaged run

A lookup in the table panicked if a page of a run was damaged. Runs exist only after 2,048 blocks without finality. The API and the archiver share the table and have no error path, so a lookup can neither fail nor wait for a rebuild.

Each run now ends with a second copy of every page, its *mirror*, which lookups, merges and starts read in place of a damaged one. Earlier releases ignore the mirrors, and their runs get some at the next merge.

Tests: `lookup_continues_after_damage_to_a_run`, `start_and_merge_continue_after_the_loss_of_any_disk_block_of_a_run`. On processes, a start with a damaged page kept its summary, and release 0.5.0 did not. The lookup of a running node was not rerun there.

Cost: runs take twice the space and twice the writes.

## Both copies of a page

No lookup can return an entry whose two copies are gone, so the old test, which required that, could not pass. A failed lookup now finds nothing and marks the table as damaged. Until it is rebuilt, the store finalizes and removes nothing,
the node sends nothing that can rest on a lookup, and the API answers 503. The repair opens the directory a second time, as a start would, and moves that table into the store that the API and the archiver hold.

Making other threads wait for the rebuild was rejected: the repair waits for disk jobs that look up, and the simulator has one thread. Executing the binary again would lose the connections.

Tests: `node_continues_after_the_loss_of_both_copies_of_its_index_pages`, `lookup_in_a_truncated_run_marks_the_table_as_damaged`.
