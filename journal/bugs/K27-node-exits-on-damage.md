# K27: a running node exits on damage that its next start repairs

The project's own documents listed three cases. Two are fixed, and the third for damage in one place. No script on processes exists for the first two.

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

## Open: both copies of a page

The node still exits if a page and its mirror are both lost, as in a file that is cut below half of its length. Its next start rebuilds the table. Executing the binary again would lose the connections as a supervisor's restart does, and hide a failing disk from it.

Expected to fail: `lookup_continues_after_the_truncation_of_a_run`.
