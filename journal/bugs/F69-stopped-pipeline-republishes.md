# F69: A stopped pipeline published its input again

An independent test of the fix for K19 found it. After Ctrl-C or a closed terminal, `tail -f | cassowary builder` lost its progress file, and
the restart gave 10 payloads for 5 lines.

**Cause.** The signal also ends `tail`, and the builder took the end of the pipe for the end of the input. It ignored SIGHUP. With SIGINT,
the removal of the file could begin before the signal was handled, and complete although the exit code was 1.

**Fix.** The end of a pipe counts only once no SIGINT or SIGTERM has followed within 500 ms, and no SIGHUP has come at all. That check precedes
the framing, so a payload that the signal cut short is not published either. The command removes the file after its last chance to fail by a signal.

A writer that crashes on its own sends the same bytes as one that is done, so no builder can tell a restart from a deliberate repetition.
`--keep-progress` states the intent, and the documented pipeline has it. As a default, it would silently skip a second `echo x | cassowary builder`.

**Cost.** The last payload of a pipe waits up to 500 ms. A pipe that ends after SIGHUP gives exit code 1, except under `nohup`.

**Test.** `progress_outlives_a_pipe_that_ends_with_a_signal` in `crates/cassowary/tests/api/publishing.rs`.

**Rerun** on processes: 5 payloads for 5 lines, after 200 stops by SIGINT and after 20 by SIGHUP.
