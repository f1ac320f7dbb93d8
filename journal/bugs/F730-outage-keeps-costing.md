# F730: an outage of the majority cost its validators in every epoch (fixed in version 3)

An independent model-run test stopped three of four nodes. Their balances kept falling while the fourth made blocks.

**Cause.** A leaking epoch without a majority skipped the votes' penalties, but not those of the sync committee.

**Fix.** Under version 3, a seat pays nothing in an epoch that starts in a leak. Whether an epoch has a majority is known only after the next one, while a block's rewards must be known with the block, so the rule depends on the leak alone.
With a majority, the leak already charges the absent.

**Cost.** In a leak, a seat has only its reward as an incentive.

**Test.** `outage_of_the_majority_costs_its_seats_nothing_while_a_minority_proposes`, which also shows the loss under version 2.
