# K60: A period's best update can name lower finality after a reorganization

Open. The project's own review listed it, and a test now shows it: the block with the most signers is orphaned, and the period's
best update is again an older one. Both updates are valid, and both name checkpoints of the finalized chain.

**Cause.** Every node must serve Altair's best update of the period. That choice ranks signers above finality, so on the branch that
wins it can name less finality than one that was served before.

**Options, by reasoning; none was built.**

- Keep the earlier answer, as `finality_update` does. Nodes then differ, and the answer still falls once the period is final.
- Answer 503 while the best update is lower. That too ends with the lower answer.
- Serve only updates whose signature block is finalized. No answer falls then, but a period has no update for its first three
  epochs, or for as long as finality stalls. A client that asks for the current period at its start would wait that long.

**Test.** `best_update_keeps_its_finality_across_a_reorganization` in `crates/cassowary/tests/api` is expected to fail.
