# F833: The rewards of a block outside the share got 503 for ever (fixed)

An independent model-run test found it (`old_block_rewards_get_endless_503`), as one case of F774.

**Cause.** The route read the whole block before it asked whether the node has the parent's state, and it fetches no block.

**Fix.** It needs only the header until it has that state, so a node without `--state-archive` answers 410. That costs nothing.

**Test.** `rewards_of_a_block_outside_the_share_get_410_without_a_state_archive`.
