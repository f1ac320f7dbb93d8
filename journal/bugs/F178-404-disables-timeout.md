# F178: A 404 disabled the light client's `--timeout`

An independent test of the clients found it. Behind a proxy that answered 404, the client ran without end and logged only that the updates were stale.

**Cause.** A 404 for the latest updates counted as "none yet". Nodes answer 503 for that.

**Fix.** It is an error like any other, and is retried until the timeout.

**Test.** `timeout_ends_the_retries_of_a_404` in `crates/cassowary/tests/api/light_client_faults.rs`.

**Rerun** on processes: exit code 1 after 6 s, with the 404 in the log.
