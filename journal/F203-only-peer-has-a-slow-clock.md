# F203: a node whose only peer has a slow clock stops

An independent test of the operator's tools connected a current node to one peer, whose clock was 16 slots behind. The node waited in `clock_mismatch` until it reached a peer with the right time. Release 0.4.0 went on with a head that was 18 slots old.

The peer holds the majority's blocks back until its own clock reaches them. The node then has the statuses and signatures of one [whose own clock leads](F146-clock-lead-over-an-epoch.md), which must stop before its votes lock its validators out.
It therefore stays open. `only_peer_with_a_slow_clock_does_not_stop_a_current_node` is expected to fail.
