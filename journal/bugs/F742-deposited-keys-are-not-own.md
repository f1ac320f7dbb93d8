# F742: a restored node did not count its deposited keys

The check `restored_depositor_does_not_count_own_keys` found it. The node waited in `evidence` with 44% of the stake, although all of it was online.

**Cause.** The wait counted the node's own keys once, at its start. Deposited keys get their indices only when the chain lists them.

**Fix.** It counts them again whenever their number changes, which also covers keys that are imported during the wait. It costs nothing.

**Test.** `restored_node_counts_deposited_keys_that_get_their_indices_during_the_wait`.
