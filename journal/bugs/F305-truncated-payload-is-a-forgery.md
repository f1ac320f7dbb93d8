# F305: A truncated payload made the light client drop an honest server

An independent test of the clients found it. Behind a proxy without `Content-Length`, one connection closed within an envelope, and the client exited with `sent a forged payload`.

**Cause.** The transactions end the SSZ, so a prefix of it decodes, and such a response ends with its connection.

**Fix.** If a wrong payload comes without a length and is not chunked, the client requests it again. Only a second wrong one of the same length is a forgery.

**Test.** `payload_that_a_broken_connection_cuts_short_is_no_forgery` in `crates/cassowary/tests/api/light_client_faults.rs`.

**Rerun** on processes: the client wrote all 64 slots.

**Cost.** One more request to such a forger. A proxy that cuts twice at the same byte counts as one.
