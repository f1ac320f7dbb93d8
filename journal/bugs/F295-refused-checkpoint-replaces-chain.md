# F295: a refused distant checkpoint has already replaced the chain store

An independent test of the operator's tools gave a node with 9,000 slots of history the `--checkpoint` of another chain, over 8,192 slots ahead. The node refused it and exited, but had deleted its own finalized state by then.
Every later start exited too. Release 0.4.0 has this as well.

**Cause.** Before storing an anchor, the start compared only its `block_roots`, which do not reach that far. The history store compared the period summaries afterwards.

**Fix.** The start runs the history store's own check first. It also compares the summaries of the stored state, which a node without `history/` did not do at all.
A data directory that an earlier release has already changed stays so: remove its `chain/`.

**Test.** `distant_checkpoint_of_another_chain_is_refused_before_it_is_stored`. In the rerun on processes, every later start had the node's own checkpoint.
