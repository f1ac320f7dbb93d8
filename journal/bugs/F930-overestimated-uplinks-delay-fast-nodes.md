# F930: Relays that overestimate their uplinks delay a fast node by slots

**Open.** It was found when a change of acknowledgements made one seed of `relays_that_overestimate_their_uplinks_make_no_fast_node_miss_a_payload` fail. More seeds showed it without that change too.

**How it shows.** Four of eight nodes have measured uplinks of 1 Gbit/s, which then fall to 1 Mbit/s. With worldwide delays, in 8 of 60 seeds a fast node got a payload of 2 MB after over 6 s, in five of them after over 20 s. The test's own six seeds pass.
With delayed acknowledgements among those eight nodes it was 12 of 60, mostly the same seeds. Nodes with so few peers now delay none. No answer is wrong.

**Cause.** Not found. The seeds that fail keep failing under small changes of timing, so it depends on the topology.

**Test.** `known_issues::relays_that_overestimate_their_uplinks_delay_a_distant_fast_node`.
