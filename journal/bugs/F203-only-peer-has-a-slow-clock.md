# F203: a node whose only peer has a slow clock stops

An independent test of the operator's tools connected a current node to one peer, whose clock was 16 slots behind. The node waited in `clock_mismatch` until it reached a peer with the right time. Release 0.4.0 went on with a head that was 18 slots old.

The peer holds the majority's blocks back until its own clock reaches them. The node then has the statuses and signatures of one [whose own clock leads](F146-clock-lead-over-an-epoch.md), which must stop before its votes lock its validators out.

An attempt made a peer that knows of its lag clear `is_current` in its status, and stopped a node only beside a current peer. The node in the test then went on, and reported the head of slot 55 while the network's was of slot 105.
That replaces a wait with an outdated answer, so it was undone. The node cannot get a newer head from that peer.

Under chain version 1 it is a limit. `majority_relayed_late_by_all_peers_equals_a_fast_clock` gives a node identical inputs when its clock leads by 100 slots, and when its only peer repeats the majority's messages 100 slots late.
A peer that knows of its lag could say so, but the attempt above shows that the node could then only report an old head.

**It is open under version 2.** The first form of that test claimed both versions, and an independent reader refuted it: a node with a fast clock can get a nonce signed by the majority, and a node behind a late relay cannot.
Stopping only after such a proof was not built. The node would sign under a fast clock for longer, and in the other case it would again report an old head in place of a wait.

Expected to fail: `only_peer_with_a_slow_clock_does_not_stop_a_current_node`.

Going on is no better than this wait. The node would report the old head of the attempt above, and after an epoch its keys would stop as [isolated](K7-duplicate-signs-before-detection.md), since no timely votes reach it.
