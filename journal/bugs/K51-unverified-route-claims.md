# K51: delays and capacities in stripe routes are unverified claims

A review of the journal listed it. It breaks no promise, and stays a documented limit.

The promise is that a lying relay can delay a payload, but not change or withhold it. A false claim only makes a peer a parent. Every shard is verified against the
builder's signed header. A late stripe is requested from a backup, and then from any peer that offers it, whatever the routes say. The status exchange fetches a payload that is still missing.

`source_that_withholds_or_trickles_shards_is_replaced_by_a_holder` and `messages_arrive_although_half_of_the_nodes_are_hostile` in `crates/network/tests/relay.rs` test that repair.
Verifying the claims would need probes of every tree, which is a new feature.
