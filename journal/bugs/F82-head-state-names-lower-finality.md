# F82: The head's state, named by slot or root, gave lower finality

An independent test of the core found it. After a reorganization, `finality_checkpoints` of the head's slot went from
epoch 3 to 2.

**Cause.** The new head's state records less finality than the node has. Only the literal `head` was protected.

**Fix.** By slot or root, a head's state gets 503 if it records less than the route has given for one before, or than the node
had finalized when it started. Answering with the node's checkpoints would have given one state root two answers. A first version
refused every state that records less than the node has finalized, and so also clients that had never seen more.

**Test.** `no_name_of_the_head_state_gives_lower_finality_than_before` in `crates/cassowary/tests/api`.
On processes, all three forms stay at epoch 3.

**Cost.** 503 for those two forms until the head's chain records the node's finality.
