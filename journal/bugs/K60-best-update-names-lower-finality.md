# K60: A period's best update can name lower finality after a reorganization

Open. The project's own review listed it, and a test now shows it: the block with the most signers is orphaned, and the period's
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

**Test.** `best_update_keeps_its_finality_across_a_reorganization` in `crates/cassowary/tests/api` is expected to fail.
