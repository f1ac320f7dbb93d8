# F408: refusals that no retry could change said "not yet verified"

Expired payloads, old states and old duties got 503 with `Retry-After: 1` for ever, and the light client retried them for a minute, or without end.

**Cause.** One error served both for data that had not arrived and for data that the node would never hold.

**Fix.** The second kind gets 410 with its own message. As with 404, only finality decides: an unfinalized slot can still become the head, and a reorganization can lower the head's epoch, so those keep 503.
A rule by the head would also have refused for good a client that races an epoch boundary.

| Client | After a 410 |
| --- | --- |
| `light-client` | Asks only its other servers for that request, and exits if none is left |
| The example page | Stops, also after the node's own 400 or 404. A proxy's error has no such body, and is retried |
| The builder | Asks that node again only with another slot or trusted root |

The follower's requests depend on the node's latest updates, so for it only a period's update that it cannot do without is permanent.

**Old blocks by root** could not get a code of their own: the node could not tell such a root from one in transit or beyond a partition, which must keep 503. So the lookup now finds them.
Scanning all stored roots for each request would delay builders, which poll for blocks that have not arrived. An index of 16-bit fingerprints has one false match in 65,536 blocks, and each lookup extends it by a
bounded amount. Peers' lookups of checkpoints do not use it. An unknown *state* root has no index, and keeps 503.

**Tests.** `state_is_gone_once_it_can_become_neither_the_head_nor_finalized`, `request_that_is_refused_for_good_is_not_repeated`, `records_are_requested_again_unless_they_are_gone`.
