# F40: One paused node throttled the builder

An independent test of the clients found it: 5 of 40 payloads in 60 slots.

**Cause.** One loop read the input and asked all nodes for their finality, so each timeout stopped the input for 10 s. Reveals that waited
for the paused node also counted against a shared limit.

**Fix.** The input and each node's finality have loops of their own. Reveals are limited for each node and slot.

**Test.** `paused_node_does_not_delay_the_input` in `crates/cassowary/tests/api/publishing.rs`.

**Rerun** on processes: 40 of 40 payloads in 60 slots.
