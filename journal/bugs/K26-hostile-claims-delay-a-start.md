# K26: one hostile key or peer delays a start

Closed. Presence that named a missing head, or a claim of higher finality, extended the search from 2 to 16 slots. A peer's false clock delayed a first head by three slots, and for as long as no other peer had answered.

The long search was to keep a node from reporting less than before. The [fence](../recovery.md) now does that, and the [nonce](../nonce.md) proves the time, so claims have little effect:

| Claim | Now |
| --- | --- |
| A head that nobody serves | No effect |
| Higher finality, while finality is late | Beside majority votes, at most one slot (at least 1 s). Otherwise no effect |
| A later clock | At most one slot from chain version 2 on ([F480](F480-own-majority-on-a-slow-clock.md)). Under version 1, it moves S by up to three slots |
| A false clock of the only peer | No effect once a validator has signed the nonce. A node that has over half of the stake itself still waits, as it must if its own clock is the false one |

Tests: `signed_head_that_nobody_serves_does_not_delay_a_restart`, `claim_of_finality_does_not_prolong_the_search`, `only_peer_with_a_false_clock_does_not_delay_an_answer_that_it_relays`.

## Earlier attempts

| Attempt | Why it was rejected |
| --- | --- |
| Await only a head that a third of the stake names | After an outage, the newest block can be on one small node. Without a fence, the others would report an older head than before |
| End the search when the claiming peer fails to deliver | Presence is relayed, so the holder need not be a peer. A hostile peer can also deliver slowly |
| Ignore peers' clocks while the boot clock confirms the system clock | A snapshot of memory restores both, and the peers' clocks are then the only sign |
