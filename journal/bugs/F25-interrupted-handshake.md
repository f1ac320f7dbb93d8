# F25: an interrupted handshake delays the heal

An independent test of the transport let one round trip pass in the middle of a partition. The heal, seconds later, took over two slots.

## Cause

A dial without an answer is replaced after a third of a slot. One with an answer has 6 to 24 s, in which QUIC repeats its packets at doubling
intervals and no other dial of that address starts. Only admitted connections were pinged at a fixed interval.

## Fix

Until admission, both sides of an answered handshake fire QUIC's probe timer five times a slot. The handshake is kept, since a new one would add to an overload.

Test: `interrupted_handshake_ends_soon_after_the_link_returns` in `crates/network/tests/virtual_links/connections.rs` cuts the link after each of the first seven packets.

Cost: up to ten packets a slot for each stalled handshake. QUIC's limit for unproven addresses still applies.

In the rerun, four heals took 0.7 to 1.2 slots.
