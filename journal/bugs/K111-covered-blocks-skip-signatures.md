# K111: Forward sync accepted invalid signatures in covered blocks (fixed)

The project's own records named it. A model's review ranked it as a bug, since the brief rejects all forged data.

**Cause.** Forward sync [skipped](../covered-blocks.md) the votes, RANDAO reveals and unpaid bids of blocks that two thirds of the stake had voted for. A joiner could then store, serve and build on a block that every following node rejects.

**Fix.** The lookahead verifies every signature, and the rule for covers is gone. [The design](../covered-blocks.md#verifying-everything-again) has the cost, and what halves it.

**Tests.** `invalid_signature_ends_the_prefix_although_all_stake_votes_for_its_block` replaces the expected failure. `votes_of_large_committees_are_verified_by_their_absent_members` and
`keys_of_two_epochs_are_those_of_their_committees_across_an_exit` cover the sums.
