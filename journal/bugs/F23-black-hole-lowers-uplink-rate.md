# F23: after a path-MTU black hole, a node paces itself at 32 kB/s

An independent test of the transport dropped a node's datagrams of over 1,200 bytes for 16 slots. Its heal then took over two slots.

The cause and the fix are those of [F24](F24-lossy-peers-lower-uplink-rate.md): the node took the losses for an overflow of its link. The small packets
that pass without a delay now refute that, so the rate is unchanged when the path returns.

Test: `path_that_drops_large_packets_does_not_lower_the_rate` in `crates/network/tests/virtual_links/uplink.rs`. Without the fix its 50 Mbit/s link read as 0.6.

In the rerun, three heals took at most 0.5 slots.
