# F79: Log lines were lost without a count

An independent test of the operator's tools found it. With a non-blocking pipe as standard error and a paused reader,
361 lines were lost, and no warning or metric said so.

**Cause.** The log's thread discarded its batch at any write error.

**Fix.** It retries every 10 ms, so a failing output is the same as a blocked one: 1 MiB waits, and further lines are
dropped and counted.

**Test.** `non_blocking_output_loses_no_queued_line` in `crates/cassowary/src/log_queue.rs`. On processes, no line is
lost.

**Cost.** A process whose log stays broken waits 2 s at its exit.
