# Votes are verified in jobs

## Problem

With a million validators under BLS, one batch of aggregates held the head thread for 25 to 60 ms, and a block or a PTC vote waited behind it. On a saturated host,
votes were verified in the order of arrival, so late aggregates made every voter publish its own vote, which added to the load.

## Decision

The head thread checks a vote's other conditions, and a thread of reduced priority checks the signatures, one batch at a time. PTC votes stay on the head thread, since the full head waits for them.

| Rule | Reason |
| --- | --- |
| Subnet votes and bids, then aggregates, then presence | The order of their deadlines |
| Among equals, the newest slot and the most signers first | A dense aggregate makes sparse ones redundant before they cost anything |
| A batch has 128 units, or about 40 ms | A more urgent vote waits for one batch at most |
| A peer's part is one unit, plus one for each accepted message, up to 64 | One forgery fails the whole batch, and identities are free. A new identity can waste one check before its ban |
| Votes beyond 4,096, or that have waited for a slot, are dropped | `pool_limit_drops_total{limit="vote_queue"}` counts them |

Votes that waited for their block, and those that a restart fetches, take the same queue.

The queue does not create CPU time: 23 nodes of a million validators on one core, with slots of 3 s, failed the Progress check with and without it. On two cores with slots of 12 s they passed.

## Reveal to full head

One trace on a busy machine, in ms from the reveal: the key arrives at 1.1, the payload is stored at 3.3, the PTC votes are signed at 4.4, and the receivers have verified a majority at 8.7.
With checks of 0.8 ms, the floor of that path is 5.7 to 6.6 ms plus the fsync.

| Option | Result |
| --- | --- |
| **A local signer signs its PTC votes before the payload is stored** | Signing leaves the path. The votes are sent only after the store |
| An envelope signature that can be checked before the reveal without allowing one | Not built: 0.55 ms, for a change of the protocol |
| The collector waits for a batch | Not built: it adds a delay to save a check |
