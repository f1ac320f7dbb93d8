# Departures from Gloas's fork choice

## Problem

Honest nodes that hold the same blocks, payloads and votes must report the same head. Gloas does not
give that: its head depends on when and in which order messages arrived, and on the local clock. Full
compatibility would have brought Ethereum's test vectors, so each departure needs a reason.

The comparisons and counterexamples below were made on an executable Python model of the rule, before
the Rust code existed. They were not repeated here, except where a test is named.

## Changes

| Gloas | Why it fails the requirement | Cassowary |
| --- | --- | --- |
| Evaluates at the clock's slot | Two nodes with skewed clocks disagree on equal messages. | Evaluates at the view slot, the highest slot that a counted message proves. Duties evaluate at their own slot and leave no trace. |
| Boosts the first block that arrives within 3 s | Arrival time is not a property of the message set. | Boosts the slot's only block, and none if its proposer equivocated. Validators still vote at 3 s, so lateness costs votes. |
| Keeps the first of two conflicting votes, and the last PTC vote | Order decides. | A conflict counts for nothing, which makes the merge commutative, associative and idempotent. |
| Counts an accepted vote forever | Acceptance depends on delivery time. | A vote counts while it is included in a live block or is within the last two epochs of the view. |
| Makes the tip full when its payload arrives | A late payload flips the head to full and back. | The tip needs a PTC majority, and a majority for missing is honoured one slot later. |
| Pulls finality up by the clock | It needs a clock and has no proof. | Finality is the highest that a post-state records. |

Of 20,651 heads recorded from the Gloas executable specification, 17,335 are identical, 3,010 differ
only through the PTC rules for the tip, and the other 306 trace to a change above or to Gloas's blob
votes.

## Options that failed

| Option | Result |
| --- | --- |
| No boost at all | Order-independent, but invites ex-ante reorgs. |
| Keep Gloas's weak-parent exception without its arrival test | A proposer releases a second block late and reorgs the next honest block with no votes. The exception protects builder payments, which Cassowary lacks; adding them reopens the question. |
| Gloas's tip rule | 990 full-to-empty flips over 4,317 blocks of hostile random traces. |
| A PTC gate on the view slot only | 313 flips; one early vote still made a late payload full. Honouring a missing majority one slot later gives 290, at the cost of one PTC round before the head is full. |
| Keep all old votes | The result depends on delivery time. |
| Expire all old votes | A long outage leaves no weight. |
| Delete a vote when it expires | Order-dependent: pruning can lower the view slot, and the vote then counts again. The property tests assert that their seeds lower the view slot. |
| Keep two conflicting votes per validator and slot | Order-dependent once one of them is pruned. The cap is 8, and a dropped vote is fetched again. |
| Set an anchor's justified checkpoints to the anchor, as Gloas does | A joiner and a follower get different heads. The anchor keeps its state's values; see `a_checkpoint_joiner_has_the_head_and_digest_of_a_follower`. |

## Refinements in the implementation

- The model assumes that every vote was checked against its block. A block can include votes for a
  block on another fork, which the state transition cannot check, so a vote older than its block, or
  with `payload_present` in its block's own slot, is never eligible.
- The first digest hashed the PTC seats of every live block. Peers repair PTC votes only for recent
  slots, so one lost seat would have kept two digests apart until finalization. Seats before the
  previous slot affect no head, and the digest now leaves them out.

The Rust implementation matches all 17,880 checks of the model's 212 traces.

## A justification that a slashing undoes

In one simulated run of 400 (`mixed` 9200362, on the build of that day), finality never returned. A fifth of the stake was paused, and Byzantine validators with 22% cast
surround votes. Epoch 23 counted as justified, but the chain's tip, which had slashed 26 of them, had only epoch 22 as its source. Two epochs later no leaf was viable, and the
head fell back to the justified block, as the rule says. Each proposer then built on that block. One block cannot include two thirds of an epoch's votes, so no child became viable,
and the head stayed at slot 736 for the remaining 220 slots.

A test builds the case directly: one block reaches the justification, and the next slashes a quarter of the validators. Its first version passed without a fix, because
the unused branch of a block with a payload is a viable leaf. The halt also needs the payloads of the justifying blocks to be withheld.

| Option | Verdict |
| --- | --- |
| Keep a slashed validator's vote in the epoch's target weight | Not built: it changes the state transition of existing chains. |
| Count only leaves' sources for the justified checkpoint, or let an inner block be the head | Not built: either changes the rule. With the first, the justified checkpoint could go back. |
| Honest proposers postpone such a slashing | Not built: a Byzantine proposer would include it. |
| The proposer builds on the newest block that has the justification (chosen) | Its child is in a later epoch, so it realizes the justification and is viable. No head changes its definition. |

The blocks from the slashing on are orphaned, as the rule had already decided.
