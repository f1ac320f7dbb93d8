# F75: A second outside kill of a node was not listed

An independent test of the operator's tools found it.

**Cause.** The launcher is not the parent of a process that a script has restarted, so it sees no exit. The checker took that node's silence for
an outage, and listed nothing.

**Fix.** Each time that such a node stops answering counts as an unscheduled fault. That also covers its crash.

**Test.** `outside_restart_excuses_nothing_that_happens_later` in `crates/testnet/src/checker/tests/`.

**Rerun** on processes: both kills are listed.
