# K20: the limits on votes depend on arrival order

The project's own journal listed it: a node holds the first 8 votes of a validator in a slot, so nodes that received the same messages can hold different ones.
It was known to separate view digests. A test showed that it also separated weights, and so could separate heads.

## Fixed: an equivocator's weight

Eight votes for withheld payloads filled the limit, and counted for nothing. A ninth vote then counted only on the nodes that had it first, and no repair could deliver
it. Eligible votes and others now have a limit each. An eligible vote is thus dropped only beside one for the same branch, or beside a conflict that makes it count for nothing.

Repair had a second hole. A node fetched only from a peer with at least as many signers, and expected any other peer to fetch first. A peer that drops an equivocator's votes never catches
up, so its honest votes were never fetched. A node now also fetches if the peer's digest is the same two slots later.

Tests: `votes_for_withheld_payloads_do_not_hide_a_vote_that_counts`, `votes_of_a_peer_whose_fewer_signers_do_not_increase_are_fetched`. No script on processes exists for this bug.

## Fixed: heads after a flood, and digests

Tests with two tied branches showed two more ways to different heads.

| Bug | Fix | Test |
| --- | --- | --- |
| Overlapping aggregates, which anyone can build from subnet votes, fill a slot's 256 KiB. A sparse vote then counted only on nodes that had it earlier, and repair could not deliver it. | It becomes an *overflow vote*: it counts and is forwarded, and only its signers are kept. They are kept apart from the pool's, so that a dense aggregate of the same votes still reaches a block. | `vote_counts_also_after_a_flood_has_filled_its_slot` |
| Aggregates with other signers gave a validator 8 votes for one branch, which hid its conflicting vote. | A validator's first 4 branches always enter. | `aggregated_votes_for_one_branch_do_not_hide_a_conflicting_vote` |
| Nodes held different votes of a validator beyond its limit. | For a validator with 4 branches in a slot, the digest covers only that fact. It has no weight, so equal digests still imply equal heads. If pruning leaves fewer, the digest covers its votes again, and repair delivers the missing ones. | `nine_votes_of_one_validator_give_one_digest_in_any_order`, `digest_omits_the_votes_of_a_validator_only_while_it_is_saturated` |

Cost, by calculation: up to 5 MB more under a flood with 300,000 validators. Release 0.4.0 has another digest while such a validator is in the vote window.

## Open: what overflow votes do not cover

A slot has overflow votes for at most 32 branches. If a few members of its committee sign votes for that many, a vote for a further branch again depends on the order. And a node whose gossip has lost an overflow vote cannot
fetch it. Either separates heads only while the branches are within those votes' weight of a tie, which can be the attacker's whole stake, and until a block includes them or they expire.

**The attempt** removed the limit of 32 branches, so that only each validator's limit of 4 remained. The test below then passed. But when a third of 65,536 validators voted for 4 of 2,720 fork blocks each, resident memory grew by 2.8 MiB in each of 22 slots.
That extrapolates to 180 MiB for the vote window, and to 830 MiB with 300,000 validators. A node that can be made to run out of memory is worse than heads that differ near a tie, so the change was not kept.

A limit that no order affects, such as keeping the lowest 32 branches, would have to apply to pooled votes too, and a few signers could then remove all honest votes of a slot.

Expected to fail: `vote_counts_in_a_full_slot_with_votes_for_over_32_other_branches`.
