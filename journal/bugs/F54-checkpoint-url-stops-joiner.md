# F54: One failure of the checkpoint URL stopped a joiner

An independent test of the operator's tools found it. 7 of 16 joiners exited on a 503 of their source, and one with
`--checkpoint` and peers exited on a dead URL.

**Cause.** `read_anchor` asked once, and any error ended the join.

**Fix.** An unreachable or busy URL is asked again every 1 to 10 s. With `--checkpoint`, the first failure of any kind
also starts the download from peers, and the first verified anchor wins.

**Test.** `joiner_outlasts_a_busy_dead_or_forging_source` in `crates/cassowary/tests/operator`. On processes, all 16
joiners have an anchor, and so has the one with a dead URL.

**Cost.** A mistyped host is a repeated warning, where it was an exit.
