# K42: saved votes refill the regeneration budget without a limit

Reading the code for [fork-allowance.md](../fork-allowance.md) found it. A validator endorses once for each epoch of its votes, so a stall of a thousand epochs gave it a thousand
endorsements to use at once. Each refilled the whole regeneration budget. A test with 32 validators got 50 refills in one slot from 50 epochs. It was not shown on processes.

A refill now also takes 1/256 of the stake from endorsers that have not refilled in the clock's epoch. Saving votes gains nothing, and nobody can use up
another validator's refill. A limit of refills for each slot would have been simpler, but attackers could use it up before a heal.

Validators with a share *f* of the stake still get 256*f* refills an epoch, as they did from new votes.

Test: `saved_votes_refill_the_regeneration_budget_once_for_each_validator`.
