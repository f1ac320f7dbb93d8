# F22: one lost packet blocks all later shards to a peer

An independent test of the transport dropped the one packet that raises a new connection's window. The peer never got another shard.

## Cause

When the window ends inside a chunk, quinn takes a part and returns success. It reports `Writable` only for a stream whose write has
returned `Blocked`, but the sender waited for that event after the partial write. Frames of that class then waited without end.
Requests and responses had the same mistake, at any end of a stream's or a connection's window.

## Fix

`Outgoing::write`, which is the only writer of streams, writes until quinn has taken everything or returns `Blocked`.

Test: `record_that_exceeds_the_window_resumes_when_it_grows` in `crates/network/src/quic/tests.rs`, for a frame and for a request. Cost: none.

In the rerun, the peer had all 12 payloads in time.
