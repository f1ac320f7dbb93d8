# F198: a node does not catch up from a peer that has only the blocks it lacks

An independent test of the history fixes restarted a follower whose only peer had every block after the follower's head, but not those after its finalized block. It was still catching up after 300 slots. Release 0.5.0 has the bug too.

**Cause.** `offer_finalized_blocks` started after the finalized block, and a refusal never led to another start.

**Fix.** After a refusal, `StartSearch` tries the slot after the head. That is not enough after a partition, since the head is then on the node's own fork, so it goes on to bisect: a refusal raises the start, and blocks without a held parent lower it.
Probes skip the retry delay, but reserve nothing against other peers, and each peer gets one search in 8 slots.

**Tests.** `heads_converge_beside_a_peer_that_has_only_the_missed_blocks`, `search_finds_a_usable_start_slot_whenever_one_exists`.
On processes, a heal beside a joiner without backfill took 0.3 slots. Release 0.5.1 had not healed after 67.

**Cost.** For each refusing peer with later finality, every 8 slots: one request for 32 blocks for each halving of the distance.
