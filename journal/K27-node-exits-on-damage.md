# K27: a running node exits on damage that its next start repairs

The project's own documents listed three cases. Two are fixed. No script on processes exists for them.

**The finalized state cannot be rebuilt.** A start downloads it again, and that code belongs to the driver. But a running node has the state in memory, so the repair now stores it
as a join would. It still exits if the damage is found while a later checkpoint is stored and not yet reported, since the state in memory is then too old.
Test: `lost_finalized_state_is_stored_again_from_memory`, which replaces the assertion that the node stops.

**Over 4 repairs in one epoch.** The limit exists to end a loop, and a repair of other damage is none. Only repairs for the same cause count now.
Test: `damage_to_many_records_in_one_epoch_does_not_stop_the_node`.

## Open: a damaged run

A lookup in the table panics if a run is damaged. Runs exist only after 2,048 blocks without finality. A running node never reads a summary. These options were compared by reasoning:

| Option | Why not |
| --- | --- |
| Return nothing and start a repair | The API and the archiver share the table, and would take a stored block for absent until the repair begins. |
| Rebuild the table in place | The same, for the minutes of a [whole restore](K28-repair-restores-whole-chain.md). Each of their lookups would need an error path. |
| Execute the binary again | It loses the connections as a supervisor's restart does, and hides a failing disk from that supervisor. |

Expected to fail: `lookup_continues_after_damage_to_a_run`.
