# F535: a pruning client needed an empty database after the loss of the state directory

**Cause.** The connector derived each outcome again by asking the client. A client without the parent's state cannot judge an old invalid payload, and only `INVALID` skips.

**Fix.** The client's finalized block names the parent of its Cassowary block. If the node proves that parent as finalized, the client's chain has exactly the valid payloads before it.
A comparison of hashes then decides each one. Without that proof, as for a database of another network, the client is asked as before.

**Tests.** `lost_state_is_derived_again_beside_a_client_that_has_pruned_invalid_payloads`, `finalized_chain_of_another_networks_client_decides_no_payload`. The model client of the seeded test now prunes.
No real client that prunes was available.
