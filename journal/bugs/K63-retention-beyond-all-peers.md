# K63: a retention beyond that of all peers is never complete (breaks no promise)

Known from [fault-testing.md](../fault-testing.md). A node whose `--payload-retention` exceeds that of all its peers keeps
`history.complete` false, and searches for peers every 30 s.

That is the documented answer, and the true one: payloads that the operator asked for are missing. `blocks_complete` and `has_source`
tell this case from a stalled download, and all blocks and records are served. The search is the only way to find a node that has
the payloads. Reporting `complete`, or giving up, would be wrong as soon as one exists.

Test: `retention_beyond_that_of_all_peers_completes_the_blocks_and_reports_no_source` in `cassowary-testnet`.
