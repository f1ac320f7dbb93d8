# F705: a node on a slow disk reported an old head after each fsync

The check `slow_disk_node_reports_old_head` found it: `synced`, with a head 19 slots old.

**Cause.** The node timed one waiting write. When that became durable, the timer began again for the whole backlog. Finality and the signing record had the same timer.

**Fix.** `WriteBacklog` keeps the time of each write, and the oldest counts. For finality it follows fork choice, not the checkpoint that is being written.

**Cost.** A node whose every fsync takes over two slots answers 503 throughout.

**Tests.** `the_end_of_a_sync_does_not_renew_a_snapshot_while_later_payloads_are_overdue`, and `…_later_finality_is_overdue`.
