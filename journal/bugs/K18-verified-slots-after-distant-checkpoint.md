# K18: verified slots are refused after a distant checkpoint (open)

Known from [bounds.md](../bounds.md). After a restart with a `--checkpoint` over 8,192 slots past the stored anchor, the slots of
that anchor's unfinished period get 503 until backfill links them.

Release 0.4.0 kept the old anchor and answered from it. That served a forged chain as verified (F1), so it is undone, and these
slots now leave the verified ranges too. One chunk from any peer verifies all of them again.

No complete fix without a peer is possible. The new state holds one hash of that period's 8,192 block roots, and the node lacks the roots after
its old anchor. A node on the real chain and one on a fork both hold a prefix that they cannot check against that hash, so any rule
that keeps the first one's slots keeps the second one's.

**Attempt.** The state also has the attested root of the period's best update. A prototype of 16 lines in `link_chunks` linked each whole chunk
that parent roots connect to that block. It served no fork in the tests, and was dropped because it lists slots that it cannot serve:

| Case | Signature slot of the best update | Slots listed as verified | Their records against the anchor |
| --- | --- | --- | --- |
| The expected failure | 308 | 255 of 700 | Refused, so `one_branch_verifies_real_history_again_after_any_anchor_jump` fails |
| Processes, a quarter of the stake paused until slot 520 | 524 | 511 of 800 | All 503 |
| Processes, all stake online | 1, since the earliest of equal updates wins | 0 of 800 | All 503 |

Parent roots convince the node, but a record has a Merkle branch to `block_summary_root`. Every branch in that period has a sibling that covers
slots after the old anchor, whose roots the node lacks. A record with a chain of up to 8,191 headers instead would need a new format in every client, and
would still prove nothing after the best update. Serving only the blocks and payloads of those slots would leave them unverified, which is this issue.

The second symptom is a 503 for an older `trusted_root` while the chunks with its block roots are still being fetched. That is
the refusal that backfill may give, and it ends by itself. F31 fixed the case in which it did not end.

Expected to fail: `real_history_stays_verified_under_a_distant_anchor_without_a_peer` in `cassowary-storage`. The recovery is tested by
`one_branch_verifies_real_history_again_after_any_anchor_jump`.
