# F715: History commands and refused starts migrated a directory (fixed)

An independent model-run test found it (`offline_commands_migrate_previous_release`): an export before the upgrade locked release 0.5.3 out. A model's review found that a refused start had already migrated and pruned.

**Cause.** Opening a store migrated it, and the node opened its stores first.

**Fix.** The commands refuse an earlier format before any write. A start first checks both directories, the schedule, `--checkpoint` against the last 8,192 slots of the history, the genesis file of a new state archive, and its addresses.

**Cost.** A backup before the upgrade is a copy of the directory. The refusals that need the stored chain, any other conflict of `--checkpoint` and an expired trust period, still follow the migration.

**Tests.** `offline_commands_refuse_an_earlier_format_and_change_nothing`, `refused_start_applies_no_retention`.
