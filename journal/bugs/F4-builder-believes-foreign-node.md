# F4: A node of another network made the builder publish payloads again

An independent test of the clients found it: 177 payloads for 20 lines.

**Cause.** The foreign node's finalized slot was ahead of the real chain, so the queue forgot its unfinalized bids, and counted none of them.

**Fix.** A bid is forgotten only once its slot is provably finalized; see [F51](F51-builder-believes-false-finality.md).

**Test.** `finality_of_another_network_is_ignored` in `crates/cassowary/tests/api/publishing.rs`.

**Rerun** on processes: 20 payloads for 20 lines.
