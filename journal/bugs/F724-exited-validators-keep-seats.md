# F724: validators that left as the manual says lost stake, and light clients stalled (fixed)

An independent model-run test stopped two nodes once their status said `exited`. Their validators paid for each block, and under two thirds of the sync committee signed.

**Cause.** Light clients know a committee a period ahead, so a seat lasts up to two periods beyond an exit. The status and the manual ignored that.

**Fix.** `BeaconState::is_retired` says that a validator has no duty left, and the status of nodes and signers gives `exited` only then. The manual waits for that status. Under version 3, an exited validator's seat
earns its reward and pays no penalty.

I also considered holding an exit back while exited validators have a sixth of the seats. That protects light clients from an operator who ignores the status, but it blocks the whole queue for up to 55 hours in any small network, and
such an operator can equally stop an active validator.

**Cost.** One scan of 1,024 seats in each slot, for each exited key of a node.

**Test.** `exited_validator_pays_nothing_for_its_seats_and_is_retired_only_without_them`.
