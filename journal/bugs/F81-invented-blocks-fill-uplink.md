# F81: Invented blocks filled the builder's uplink

An independent test of the fix for F51 found it. Beside a server that reported four copies of each block, 4 to 9 payloads were included in 45 slots.

**Cause.** The payload of each invented block went to every node. The honest one refused it, and got it again for four slots.

**Fix.** A node gets a payload only if it has reported the block, or serves its header. Each node has at most two uploads at a time, so the liar
cannot draw the traffic to itself either. The same test saw a flood of line feeds in an event stream starve the builder, since each line copied
the whole buffer; that now takes linear time.

**Cost.** One more round trip before the upload to each node but the first to report the block.

**Tests.** `invented_blocks_cause_uploads_only_to_their_server_and_two_at_a_time` in `crates/cassowary/tests/api/builder.rs`, and
`flood_of_empty_lines_takes_linear_time` in `crates/api/src/client/events.rs`.

**Rerun** on processes: 45 payloads in 45 slots, and no exclusion.
