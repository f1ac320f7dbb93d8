# K20: the limits on votes depend on arrival order

The project's own journal listed it: a node holds the first 8 votes of a validator in a slot, so nodes that received the same messages can hold different ones.
It was known to separate view digests. A test showed that it also separated weights, and so could separate heads.

## Fixed: an equivocator's weight

Eight votes for withheld payloads filled the limit, and counted for nothing. A ninth vote then counted only on the nodes that had it first, and no repair could deliver
it. Eligible votes and others now have a limit each. An eligible vote is thus dropped only beside one for the same branch, or beside a conflict that makes it count for nothing.

Repair had a second hole. A node fetched only from a peer with at least as many signers, and expected any other peer to fetch first. A peer that drops an equivocator's votes never catches
up, so its honest votes were never fetched. A node now also fetches if the peer's digest is the same two slots later.

Tests: `votes_for_withheld_payloads_do_not_hide_a_vote_that_counts`, `votes_of_a_peer_whose_fewer_signers_do_not_increase_are_fetched`. No script on processes exists for this bug.

## Open: digests, and a full slot

With nine eligible votes the weights are equal and the digests are not, until the slot leaves the vote window. And once a flood has filled a slot's 256 KiB, aggregates
with few new signers are dropped in arrival order, until a block includes them. These options were compared by reasoning:

| Option | Why not |
| --- | --- |
| Keep each validator's 8 lowest votes | A signature cannot leave its aggregate, so fork choice would need to remove single votes, and each removal recounts the slot. |
| Leave conflicting votes out of the digest | Pruning one side makes the other count, so equal digests would no longer stay equal, and the digest is specified to cover every counted vote. |
| Always hold a validator's first two votes | A third of 300,000 validators could then fill about 110 MiB with single votes. |

Expected to fail: `nine_votes_of_one_validator_give_one_digest_in_any_order`.
