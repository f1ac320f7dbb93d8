# F767: the test flooder was banned under BLS

**Found by** an independent model-run test, `flood_peer_sums_with_wrong_scheme`. The flood figures under BLS could therefore be too good.

**Cause.** `run_flood_peer` left its network layer's signature scheme at the default, so as a collector it sent invalid sums. The hostile history peer had the same omission.

**Fix.** `NetworkOptions::from_config` copies everything that peers must agree on, and the node and both hostile peers use it.

**Cost.** None.

**Test.** `flood_peer_sums_votes_with_the_scheme_of_its_network`.
