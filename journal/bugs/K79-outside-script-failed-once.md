# K79: `outside_script_…` failed once under load

The failure left no log. A race that fits it, the wait for one exact progress line, had been removed; see [api](../api.md#a-test-that-waited-for-one-line).

**Attempt.** The test passed 16 of 16 runs on two cores of a machine with a load average of 60 to 100, and three times within its whole suite.
Reading found no other race in it. So the removed race remains the likely cause, and is not proven.

**Test.** `progress_line_of_a_delayed_launcher_ends_the_wait_for_a_slot` in `crates/cassowary/tests/devnet.rs` covers that race.
