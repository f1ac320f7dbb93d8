# F42: A large payload never reached a client on a slow link

An independent test of the clients found it. At 4 Mbit/s, a payload of 10 MiB never arrived.

**Cause.** The node's write timeout of 15 s covered the whole response.

**Fix.** Each 16 KiB of output renews the timeout. A reader that trickles still loses its connection, and one that holds
memory which others need is still evicted.

**Test.** `largest_payload_reaches_a_reader_on_a_slow_link` in `crates/api/src/socket.rs`. On processes, the light
client gets its payloads at 4 Mbit/s, with no write timeout.

**Cost.** A slow reader can hold its response for longer while memory is free.
