# F380: A builder with a silent event stream won slots and revealed nothing

An independent test of the clients found it. With a half-open stream and 1 s slots, 11 won slots stayed empty, and proposers excluded the builder. Behind a proxy that sent the stream to a cut-off node and all other requests to a healthy one, it never published.

**Cause.** The stream was the only source of won blocks. It fails only after 30 s without a byte, and keep-alive comments count.

**Fix.** If a node has announced no block of the slot by 1/12 and by 4/12 of it, the builder gets that node's head block. A publisher does so only in a slot for which it has bid. The reveal still waits for the builder's own clock.

**Test.** `payload_is_revealed_while_the_event_stream_is_half_open` in `crates/cassowary/tests/api/publishing.rs`.

**Rerun** on processes, for 100 slots: 99 payloads with a half-open stream, against 46 on 0.5.2, and 100 behind the proxy, against 0.

**Cost.** Up to two requests to each node in a slot whose block is late or missing.
