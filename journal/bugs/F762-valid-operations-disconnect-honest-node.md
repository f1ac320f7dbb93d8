# F762: Valid operations made every peer drop an honest node

**Found by** an independent model-run test, `valid_operations_disconnect_honest_node`, above about 10,000 operations a second.

**Cause.** A node published every operation that its pool took, and replacements made their number unbounded. Its peers counted them towards their limit of 50,000 messages in 5 s.

**Fix.** Token buckets bound what a node publishes. Clients get 256 units of 256 bytes a slot, and then 503. Exits and owner changes have a bucket of their own. Operations of peers get 512 units a slot, so that floods through many nodes do not add up at the next hop; the excess waits unverified, and peers take turns. Each bucket holds 20 slots' units. A replacement no longer frees its successors' nonces, so each one raises a fee.

**Cost.** A client can submit 8 times what blocks include, and no more. A flood through three or more nodes delays other operations' gossip.

**Tests.** `submissions_beyond_the_rate_are_refused_until_the_next_slot_except_for_exits`, `operations_of_peers_are_forwarded_at_a_bounded_rate`.
