# K60: A period's best update can name lower finality after a reorganization

A limit, stated in `docs/promises.md`. The project's own review listed it, and a test now shows it: the block with the most signers is orphaned, and the period's
best update is again an older one. Both updates are valid, and both name checkpoints of the finalized chain.

**Cause.** Every node must serve Altair's best update of the period. That choice ranks signers above finality, so on the branch that
wins it can name less finality than one that was served before.

**No fix can keep answering.** Once the winning branch is final, its state commits to the lower update, and every node must serve that one. So the answer
falls unless the higher one was never served. A node cannot know beforehand that its block will be orphaned, so it must not serve any unfinalized best update that raises finality.
It must then serve one that is not Altair's choice, or none.

**The attempt** served only the finalized state's best update. A period then has none until one of its blocks is finalized: three epochs, or a whole stall. On processes, just after a period boundary,
`updates` answered 503, and Lodestar stayed at its trusted slot 0 for the 25 s of the run. Without the change it reached the head, slot 8,223. The change was not kept.

**A second attempt** kept the orphan's update until finality passed it. That only postponed the fall. Meanwhile the node had another update than one that never saw the orphan, and than itself after a restart. It was not kept.

The lower answer reverts no client's finality: Altair's rules, and this project's follower, never lower the finalized header. `docs/api.md` excepts these entries from the rule that finality never falls.

**A third design**, not built, would serve the finalized state's best update, and the head's without its finality while the period has no finalized one. Its finality never falls, but it is not Altair's best update for the newest period.

**Test.** `best_update_of_a_block_is_final_in_one_run_and_orphaned_in_another` gives a node the same 164 blocks twice. In one run the last block's update is the period's best for good. In the other the block is orphaned, and the
finalized state commits to an update with lower finality.
