# F16: a peer that acknowledges only old packets grows a node's memory

An independent test of the transport made a node answer path challenges, and acknowledged one old answer a second. Memory had no bound.

## Cause

quinn tracks each packet until it is acknowledged or a later one is. Only the congestion window limits their number, and the scheduler's
controller sets none. A window would not do either: quinn sends probes beyond it, and restarts its count when a peer changes its port.

## Fix

The transport counts the packets after the largest acknowledged one. It closes a connection with over 32,768, which is three congestion
windows, and the one with the most at 49,152 in total. Before admission, a connection gets 512 packets.

Test: `peer_that_acknowledges_nothing_is_disconnected_at_the_limit_of_tracked_packets` in `crates/network/src/quic/tests/memory.rs`.

Cost: a node with over 60 MB in flight, which is 1.6 Gbit/s at a round trip of 300 ms, closes a connection.

The rerun peaked at 35 MiB after 9 million packets.
