# K43: backfill's 96 MiB did not shrink with the shared budget

Known from [bounds.md](../bounds.md). This is one of several queues that make 256 MiB a measured peak and not a bound.

The scheduler compared its reservations with a constant. It now takes its limit from the shared budget at each poll, from 48 to 96 MiB.
A reservation becomes resident only when its response arrives, so all reservations together must fit the free memory. The guarantee
of 48 MiB is the largest chunk, plus 12 MiB that unproven peers cannot take (F28).

The sum of all guarantees still exceeds what the budget leaves of 256 MiB, so this lowers the worst case by 48 MiB and does not prove the bound.

Cost: a node with under 56 MiB of its budget free has fewer requests in flight, and at least 48.

Test: `reservations_shrink_to_their_guarantee_above_the_memory_budget` in `cassowary-history`.

## The network's queues

Gossip that awaits its verdict now has 24 to 64 MiB by the shared budget, and unsent frames 16 to 32 MiB. That lowers the worst case by another 56 MiB.
Received responses keep their fixed limit: their requesters reserve them from the budget, and dropping nearly complete ones would stall large transfers.

Cost: above the budget, the peer with the longest queue is disconnected sooner.

Test: `queued_frames_and_unvalidated_gossip_shrink_with_the_shared_budget` in `crates/network/src/quic/tests/memory.rs`.
