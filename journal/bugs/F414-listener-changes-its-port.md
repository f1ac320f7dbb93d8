# F414: A connection did not follow the listening side's new port

The dialling node fell six slots behind, until the connection timed out.

**Cause.** quinn drops a packet from any other address on the client side, as RFC 9000 allows.

**Fix.** `quic/rebinding.rs` translates the port in both directions, outside quinn. It follows a port of the same IP address once quinn has accepted a new packet from it.
Rejected: a new dial to the observed port, which loses the open requests and the relay's trees.
A first version kept one candidate port. An independent test replayed packets from a third port, which displaced the real one, so every port of the address is now translated.

**Tests.** `connection_follows_each_new_port_of_either_side` and `forged_or_replayed_packets_from_another_port_do_not_move_a_connection`.
