# F46: A waiting node reported no validators

An independent test of the API found it. A node that waited for its checkpoint reported 0 of its 32 validators, so no
alert fired.

**Cause.** The signing status came from the head thread, which does not run before there is an anchor. A stalled head
thread left the last status in place.

**Fix.** The first status, that of a repair and that of an expired snapshot count every key as not signing, with the
reason `node_not_current`.

**Test.** `wiped_node_reports_its_validators_and_takes_its_floor_from_the_file` in `crates/cassowary/tests/operator`,
and `validators_of_a_stalled_head_thread_are_not_signing` in `crates/cassowary/tests/api`. On processes, the status and
the metric count 32 of 32.

**Cost.** None.
