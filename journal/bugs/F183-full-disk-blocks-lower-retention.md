# F183: on a full disk, an upgraded node could not lower its retention

An independent test of the operator's tools found it before any release had it. Each start failed while it wrote the copies of the payload tables, which release 0.4.0 lacks.

The copies were written before the commit that deletes the payloads outside the retention. They are now written after it.

Test: `lower_retention_frees_space_before_any_table_copy_is_written`. In the rerun, the node deleted the payloads and ran. Cost: none.
