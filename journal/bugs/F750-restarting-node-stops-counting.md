# F750: A liar decided alone while the honest node restarted

**Found by** two independent model-run tests, `lying_node_captures_publisher_clock` and `lying_node_stops_publisher_during_restart`. The publisher never bid again, or exited with a false payload limit.

**Cause.** The time and the stop for an oversized message needed the agreement of the *reachable* nodes. With the liar's time, the honest node refused each round, and so stayed unreachable. The simulator had excused the second case.

**Fix.** Every node counts, and reachability is deleted.

**Cost.** A slow clock is not corrected while a node has announced no block for an epoch.

**Tests.** `false_time_is_not_followed_while_the_honest_node_restarts`, `false_payload_limit_does_not_stop_a_publisher_whose_honest_node_is_down`. The simulator's liar announces future blocks, and a false time or stop is a violation.
