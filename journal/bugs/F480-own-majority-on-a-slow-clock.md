# F480: a node with a majority and a slow clock votes twice under chain version 2

Closed. A node with over half of the stake was rebooted from a backup, on a clock that was three slots slow. Its own keys were its answer, so the fence ended two slots after its clock, and it signed a lost slot again.
One peer had the right clock. Under version 1 that peer's status moves the fence, but the [nonce](../nonce.md) had replaced this rule, although a nonce proves nothing if all of its signers share the error.

The case is outside the assumption that under half of the stake has slow clocks. It is still the ordinary case of a network with one large node, and the upgrade to version 2 removed a protection from it.

A peer's later clock now moves S under version 2 as well, by at most one slot. That covers a lag of up to three slots.

| Option | Result |
| --- | --- |
| The whole rule of version 1 | With short slots it covers up to 5 s. A peer without keys could then delay a start by over a slot, which is [K26](K26-hostile-claims-delay-a-start.md) |
| The rule only if the node's own keys are the answer | It misses a majority of two nodes with the same time server |
| At most one slot | Chosen |

Tests: `one_stale_peer_with_the_right_clock_reveals_a_lag_of_three_slots` and `peer_that_claims_a_later_time_delays_a_restart_by_a_bounded_time`, under both versions.
