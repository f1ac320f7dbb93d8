# K60: A period's best update can name lower finality after a reorganization (fixed)

The project's own review listed it, as a limit: the block with the most signers is orphaned, and the period's
best update is again an older one. Both updates are valid, and both name checkpoints of the finalized chain.

**Cause.** Every node must serve Altair's best update of the period. That choice ranks signers above finality, so on the branch that
wins it can name less finality than one that was served before.

**No fix can keep serving Altair's choice.** Once the winning branch is final, its state commits to the lower update, and every node must serve that one. So the answer
falls unless the higher one was never served. A node cannot know beforehand that its block will be orphaned, so it must not serve any unfinalized best update that raises finality.
It must then serve one that is not Altair's choice, or none.

**The attempt** served only the finalized state's best update. A period then has none until one of its blocks is finalized: three epochs, or a whole stall. On processes, just after a period boundary,
`updates` answered 503, and Lodestar stayed at its trusted slot 0 for the 25 s of the run. Without the change it reached the head, slot 8,223. The change was not kept.

**A second attempt** kept the orphan's update until finality passed it. That only postponed the fall. Meanwhile the node had another update than one that never saw the orphan, and than itself after a restart. It was not kept.

**Fix.** The route serves the finalized state's best update once two thirds of the committee have signed it, or the period is final. Only an update from later in the same chain replaces that one, and it has at least the same finality.
Until then the route serves the head's best update without its finality, which Altair permits. A client thus gets the next committee as early as before, which the first attempt broke.
Serving a finalized update below two thirds would have hidden a better one for a whole stall.

**Cost.** The entry of the newest period improves two or three epochs later. A client that takes the next committee only from an update with finality waits that much longer, once a period.

**Test.** `finality_of_a_period_update_never_falls` replaces the two-run test. It also replaces that of a joiner's update with a header from before its checkpoint, since no unfinalized update has such a header any more.
