# F834: Stakers that started from the directory of a node without stake all kept its seed (fixed)

An independent model-run test found it (`copies_of_keyless_directory_share_a_seed`). Such a node is the natural source of a machine image, and equal seeds break the loss bound.

**Cause.** A seed had no owner until its first stake, so any node could take it.

**Fix.** The first node that uses a seed owns it. A copy under another `node_key` draws its own with its first stake.

**Cost.** A follower that gets another node's whole keys directory changes its seed, and keeps what it has stored.

**Test.** `copy_of_a_directory_without_stake_gets_its_own_seed_with_its_first_stake`.

**Its rest.** Release 0.6.0 stored no owner without stake, so each copy of such a directory became the first one. A used seed without an owner now passes to no node, and the first stake draws a new one. No block has promised anything under it.
The cost is that of any new seed: a follower of 0.6.0 that gets keys keeps what it has stored, and fetches another share. Test: `stakers_that_copy_a_seed_without_an_owner_draw_different_ones`.
