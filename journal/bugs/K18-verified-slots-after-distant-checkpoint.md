# K18: verified slots were refused after a distant checkpoint

Known from [bounds.md](../bounds.md). After a restart with a `--checkpoint` over 8,192 slots past the stored anchor, the slots of
that anchor's unfinished period got 503 until backfill linked them.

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

## Fix

The node adopts the checkpoint only together with the link. Once it has the state, from peers or from a file, it downloads the chunk of its own last
finalized block with the branch, through the backfill scheduler and so with its defences. It commits that chunk under the old anchor, and then moves. A crash between
the two leaves a part that ends after the anchor, which is harmless. The chunk also decides what the node could not before: if it has another block at the stored anchor's slot,
the checkpoint is refused, where the node used to replace its history.

Release 0.6.0 went on without the chunk after 10 to 60 s, because peers with `--history-slots` could all lack it. An independent model-run test (`distant_checkpoint_unverifies_history`) then saw 320 verified slots
become unverified. Every node now keeps all records, so the node waits without a limit, and its log and status name the wait. The cost: it neither follows nor signs until one peer has delivered the chunk.

Tests: `distant_checkpoint_waits_for_a_peer_with_its_link`, `verified_slots_stay_verified_when_a_distant_checkpoint_is_adopted`, `link_keeps_every_verified_slot_at_each_write_of_a_distant_jump`,
`link_that_contradicts_the_stored_anchor_is_refused_before_any_write`.
