# F84: Liveness listed a validator that does not exist

An independent test of the clients found it. The route answered `is_live: false` for an index beyond the registry.

**Cause.** It did not look the index up.

**Fix.** Such an index is left out, as in the lists of duties.

**Test.** `liveness_follows_included_votes_and_needs_a_healthy_node` in `crates/cassowary/tests/api`.

**Cost.** None.
