# K18: verified slots are refused after a distant checkpoint (open)

Known from [bounds.md](bounds.md). After a restart with a `--checkpoint` over 8,192 slots past the stored anchor, the slots of
that anchor's unfinished period get 503 until backfill links them.

Release 0.4.0 kept the old anchor and answered from it. That served a forged chain as verified (F1), so it is undone, and these
slots now leave the verified ranges too. One chunk from any peer verifies all of them again.

No complete fix without a peer is possible. The new state holds one hash of that period's 8,192 block roots, and the node lacks the roots after
its old anchor. A node on the real chain and one on a fork both hold a prefix that they cannot check against that hash, so any rule
that keeps the first one's slots keeps the second one's.
The state also has the attested root of the period's best update. If the node holds that block, parent roots would prove the slots up to it: about 300 of the test's 700. That has not been built.

The second symptom is a 503 for an older `trusted_root` while the chunks with its block roots are still being fetched. That is
the refusal that backfill may give, and it ends by itself. F31 fixed the case in which it did not end.

Expected to fail: `real_history_stays_verified_under_a_distant_anchor_without_a_peer` in `cassowary-storage`. The recovery is tested by
`one_branch_verifies_real_history_again_after_any_anchor_jump`.
