# F870: A lasting false `INVALID` that no builder disputed was finalized

**Found by** a model-labelled review of the fix of [F707](F707-false-invalid-is-final.md). A client rejected another builder's valid block, also after it had executed a sibling. Its connector won every slot for two epochs, and finalized the sibling.
After a loss of the state directory, the connector also took its own blocks for another builder's.

**Cause.** A rejection without dissent was settled by the connector's own blocks, so that one invalid bid could not stop `finalized` at the highest bidder. But two bids could already do that.

**Fix.** A rejection is settled only once other builders have extended the derived chain more often than the rejected block. While it waits, the connector bids nothing 1, 2, 4, ... slots after the sibling, so that a lower bidder can decide.
It recognizes its own blocks by the signature of their bids.

**Cost.** After an invalid block, the highest bidder gives up a slot. A network's only builder gives up one slot for each doubling of the wait, and its `finalized` block waits for `--confirm-invalid`.

**Tests.** `lasting_false_rejection_that_no_builder_disputes_is_not_finalized`, `highest_bidder_yields_a_slot_until_another_builder_has_confirmed_a_rejection`.
