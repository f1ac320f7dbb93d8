# F76: The checkpoint file of the first join refused a later checkpoint

An independent test of the operator's tools found it. A node with `checkpoint_file` in its config exited when its
operator gave a recent `--checkpoint`.

**Cause.** Any file that did not hold the operator's checkpoint was an error.

**Fix.** That is an error only for a node without finality of its own. Any other logs a warning, and downloads the
checkpoint from peers.

**Test.** `file_of_the_first_join_does_not_refuse_a_later_checkpoint` in `crates/cassowary/tests/operator`. On
processes, the node becomes current, with the old file and without it.

**Cost.** None.
