# A false `INVALID` and finality

**Problem.** Validity is no consensus rule, so each connector takes it from its own client. EthereumJS answers `INVALID` when its disk is full, and ethrex 24 does so for any error of its EVM,
and stores that. One such answer put a follower on another chain for good ([F707](bugs/F707-false-invalid-is-final.md)). But anyone can bid an invalid block, so no fix may let a bid halt every connector.

| Option | Result |
| --- | --- |
| Ask twice in a row | Rejected by reading: the disk is still full. |
| Recognize the error's text | Rejected: it differs for each client and release, and a damaged state gives an ordinary wrong root. |
| Stall once a builder extends the rejected block | Rejected: two bids halt every follower and builder, and no honest block can then disprove them. |
| Skip at once, and hold back only finality | Chosen. `latest` may be revised anyway. |
| Settle by the count of all later payloads | Rejected: a misjudging builder that wins the slots outvotes the others with its own blocks. Own blocks now count for nothing. |
| Always require a block of another builder | First rejected, since one invalid bid would stop `finalized` at the highest bidder. That left [F870](bugs/F870-undisputed-false-invalid.md). Chosen, with slots that the connector leaves to other builders. |

A rejection is repeated directly after the client has executed a sibling, since that shows a client that can read the parent's state and write. It is also the last moment at which the parent is the head:
by its source, EthereumJS answers `SYNCING` for a parent that has left its cache and lies over 128 blocks back. Further rechecks leave the head alone, and take at most a fifth of the client's time.

Each outcome names the execution head that it was derived on. A revised verdict thus voids the later outcomes on all branches without a write, and no order of writes matters in a power loss.

**Wrong guess.** I first took the connector's durable finalized block as the limit for moving a client's head back. After a long outage that block lies beyond the states that the client has lost,
so no repair could reach them. The limit is the client's own finalized block, and the first update of each connection does not raise it.
