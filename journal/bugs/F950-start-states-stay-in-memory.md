# F950: a node never freed the states of its start

**Found by** a heap profile of a follower with 2,030,000 registered validators. Three epochs after its start, every chunk of its first finalized state and of its first head state was still allocated.

**Cause.** `run_node` took a reference to a field of the start's `ChainSnapshot`. That extends the temporary to the end of the block, which runs the head loop. The cost grows as the chain's states stop sharing chunks with those two.

**Fix.** It clones the head state's handle, and passes that on.

**Cost.** None. [The follower's PSS](../large-registry.md#a-second-profile) fell from 275 to 254 MiB.

**Test.** None: no interface shows which states a process holds, and its resident size varies by more than a test's small registry would add.
