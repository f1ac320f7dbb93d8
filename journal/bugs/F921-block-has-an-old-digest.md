# F921: a flood of nonces could cost a starting node one more block

`flood_of_nonces_without_keys_delays_no_start_by_over_a_slot` failed when a larger block changed the timing of its seed: 13.84 s with the flood, against 1.69 s.

**Cause.** A proposer signed the digest of its last tick. An idle relay ticks at once when a nonce arrives, but a flood keeps it active, and then its digest is up to a twelfth of a slot old.
A node that started 1.5 s before a block could miss it.

**Fix.** An active relay computes one more digest at the start of each slot, before the proposal, and does not send it.

**Cost.** One tree of the peers' digests in each slot, while any node waits.

**Tests.** That one, with its seeds unchanged, and `block_depends_on_a_nonce_that_arrived_after_the_proposers_last_tick`.
