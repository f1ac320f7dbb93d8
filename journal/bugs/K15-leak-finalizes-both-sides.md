# K15: in a long partition the leak finalizes both sides

The project's own documents listed it. It breaks the brief's promises that heads converge after a heal and that honest nodes have one head. It stays open, and no fix keeps the other promises.

## Why no fix is possible

Take a node on a side with 60% of the stake. In one run the other 40% is gone for good, and in another it is cut off. The node's inputs are identical until the heal. The leak is promised to
restore finality in the first run, so the node finalizes in the second too, and so does the other side, later. After the heal, one head would revert one side's finality, which is never allowed.

Without the leak, the loss of a third of the stake would end finality for ever, and every existing chain that has leaked would not replay. A slower leak only moves the limit.
The operator resolves it by starting one side from the other's checkpoint, with new directories.

Expected to fail: `heads_converge_after_a_partition_that_outlasts_the_leak`, which builds both sides with the real state transition.
