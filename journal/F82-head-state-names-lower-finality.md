# F82: The head's state, named by slot or root, gave lower finality

An independent test of the core found it. After a reorganization, `finality_checkpoints` of the head's slot went from
epoch 3 to 2.

**Cause.** The new head's state records less finality than the node has. Only the literal `head` was protected.

**Fix.** Such a state gets 503 by slot or root. Answering with the node's checkpoints would have given one state root
two answers.

**Test.** `no_name_of_the_head_state_gives_lower_finality` in `crates/cassowary/tests/api`.
On processes, all three forms stay at epoch 3.

**Cost.** 503 for those two forms until the head's chain records the node's finality.
