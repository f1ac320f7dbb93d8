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

## Fixed: more than 32 branches, and repair

Overflow votes had room for 32 branches a slot, and no signature, so a vote for a further branch depended on the order, and a lost one could not be fetched.
Every member of a committee can vote for a branch of its own without equivocating, so an exact head needs memory for each vote. The question was how little.

| Option | Result |
| --- | --- |
| Remove the limit of 32 | Tried earlier. A group costs about 450 bytes and a bitmap: 2.8 MiB a slot with 65,536 validators, or 830 MiB for the window with 300,000 |
| Keep the lowest 32 branches | No order affects it, but a few signers could remove all honest votes of a slot |
| Move a slot's groups to disk | Not built. A flood that alternates between slots would read megabytes for each vote |
| Keep only each validator's effect: a node or a conflict | Not built. Pruning can end a conflict, so fork choice would need its caller to replay the votes |
| Choose the form by a slot's group count | Not built. 255 adjacent signers of a pooled aggregate are smaller as a group, and a flood of those would take 75 MB, by calculation |
| **Sparse votes for overflow votes, and their signatures on disk** | Kept |

A sparse vote is a branch index and a position, 8 bytes in a sorted list of its slot and committee. A branch with over 255 voters becomes a group. Fork choice gets only the
signers that have under 4 branches, since one new signer could otherwise carry thousands of saturated ones into each aggregate. The digest is the one that groups would give, and is updated for
the changed branches only. Fork choice also drops unused targets, which a flood would otherwise add until the next pruning.

By calculation, a third of 300,000 validators can fill 6.4 MB with eligible votes and as much with waiting ones. The signatures go to the chain store's table in pages of 16 KiB, and expire with the vote window.
At worst each has a full bitmap, which is 15 MB of disk a slot for the eligible ones; the attacker has to upload all of it. Repair serves 2 MiB of them in a response, from a cursor for each peer.
Which votes stay pooled depends on the order, so such a slot's repair digest is that of fork choice.

Two more holes appeared on the way:

- A full slot took any aggregate with a new signer per 16 bytes, where new meant new for its data. Saturated signers were thus new for each `source` that they invented, and the pool had no real bound.
  Only a signer's first vote in the head's committee now counts for that.
- Fork choice and the pools each kept 16 groups of an expired slot, by different rankings and for different times. If pruning moved the vote window back, a node counted votes that it could not pass on, or refused
  as known what fork choice had dropped. The node now restarts fork choice from its pools then. A first version did so only if gossip had really been dropped, but it could not tell that for PTC seats.
  A replay keeps every expired vote.

`bench fork-choice`, dev profile, three alternating runs on two cores:

| | Before | After |
| --- | --- | --- |
| `aggregate_head_us` | 9.4, 9.3, 11.4 | 9.7, 9.7, 9.7 |
| `deep_aggregate_head_us` | 19.5, 24.8, 24.8 | 21.6, 22.9, 23.5 |
| `all_votes_ms` | 2.8, 2.6, 2.7 | 2.5, 3.1, 2.7 |
| `wire_votes_ms` | 55, 58, 52 | 55, 55, 53 |

`floods/equivocations` for 128 slots on two cores, dev profile, one run each. Both passed. The builds also differ by other changes.

| | Before | After |
| --- | --- | --- |
| A node's CPU time a slot, ms | 332, 336 | 348, 349 |
| Peak resident size, MiB | 169, 170 | 179, 179 |

The first version hashed each flooded slot's pool for every status, and took 580 ms a slot against 470 on four cores. That part of the digest is now cached.

Tests: `vote_counts_in_a_full_slot_with_votes_for_over_32_other_branches`, `order_of_votes_beyond_every_limit_changes_no_head_weight_or_digest` and the others in `votes/order_tests.rs`,
and `sparse_votes_and_limits_change_no_head_weight_or_digest` in fork choice.
