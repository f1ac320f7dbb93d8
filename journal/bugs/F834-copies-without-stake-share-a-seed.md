# F834: Stakers that started from the directory of a node without stake all kept its seed (fixed)

An independent model-run test found it (`copies_of_keyless_directory_share_a_seed`). Such a node is the natural source of a machine image, and equal seeds break the loss bound.

**Cause.** A seed had no owner until its first stake, so any node could take it.

**Fix.** The first node that uses a seed owns it. A copy under another `node_key` draws its own with its first stake.

**Cost.** A follower that gets another node's whole keys directory changes its seed, and keeps what it has stored.

**Test.** `copy_of_a_directory_without_stake_gets_its_own_seed_with_its_first_stake`.
