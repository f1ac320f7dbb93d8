# F870: A lasting false `INVALID` that no builder disputes is finalized (open)

It remains of [F707](F707-false-invalid-is-final.md). A client rejects another builder's valid block, also after it has executed a sibling, and no builder extends that block before the sibling is finalized.
With a sibling from its own connector, that takes one damaged client that wins every slot for two epochs.
The loss of the state directory during a dispute has the same effect on such a client, since its own blocks then count as another builder's.

**Why it is open.** The connector sees the same as after one invalid bid on a network where it wins all other slots. Waiting in both cases lets [one bid](../false-invalid.md) stop its `finalized` block.

**Test.** `lasting_false_rejection_that_no_builder_disputes_is_finalized`.
