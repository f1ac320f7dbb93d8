# F73: A damaged block in the chain store hid its copy in history

An independent test of the core found it. After one flipped bit in `chain/`, the block routes answered 503 for a
verified slot until the chain store pruned it.

**Cause.** A failed checksum ended the read, so it never reached history.

**Fix.** The API treats a damaged block or payload of the chain store as absent there.

**Test.** `history_serves_what_the_chain_store_holds_damaged` in `crates/cassowary/tests/api`. On processes, 120 of 120
answers are 200.

**Cost.** None.
