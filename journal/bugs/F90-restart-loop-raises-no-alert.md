# F90: A node in a restart loop raised no alert

An independent test of the operator's tools found it. A node that exited every 30 s never synced, and no rule of
`deploy/alerts.yml` fired.

**Cause.** Each failed scrape restarted the delay of `CassowaryNotSynced`, and each successful one that of
`CassowaryDown`.

**Fix.** `CassowaryNotSynced` bridges failed scrapes for three minutes. `CassowaryRestarting` covers a loop in which the
node does sync.

**Test.** `test_node_in_a_restart_loop_raises_alerts` in `interop/test_prometheus.py`.

**Cost.** None.
