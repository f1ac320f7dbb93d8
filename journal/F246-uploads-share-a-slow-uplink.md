# F246: A builder with several nodes and a slow uplink never reveals a large payload

An independent test of faults found it, and it is open. At 20 Mbit/s, 10 MiB payloads were included with one `--api`, and never with three. The input waits, and nothing is lost.

**Cause.** The builder uploads to all nodes at once, so each copy misses the slot and the request's timeout of 10 s.

**No fix has been built.** Nodes relay a payload, so one upload could go first. But the builder cannot tell a slow uplink from a slow node, so a paused or hostile first node
would then suppress large payloads on any link. A fix has to measure the progress of each upload, and give the uplink to the fastest.

**Test.** `slow_uplink_carries_a_payload_to_one_of_three_nodes` in `crates/cassowary/tests/api/builder.rs` is expected to fail.
