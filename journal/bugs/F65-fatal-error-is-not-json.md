# F65: The cause of an exit was not JSON

An independent test of the operator's tools found it. With `--log-format json`, the last line of a failing node was
text.

**Cause.** `main` and the panic hook wrote past the log's formatter.

**Fix.** Both write one line in the log's format, whatever `RUST_LOG` selects. So does an error in the config file, if
the flag gives the format.

**Test.** `cause_of_an_exit_has_the_log_format` in `crates/cassowary/tests/operator`. On processes, every line is JSON.

**Cost.** None.
