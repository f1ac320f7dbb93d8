# F725: A builder of 0.5.3 paid for payloads that it could not reveal

**Found by** an independent model-run test, `previous_builder_pays_without_revealing`. The manual said that such builders need no change.

**Cause.** It decodes its block as SSZ, in order to compute the root that it signs. A block with operations has another field.

**Fix.** From chain version 2 on, a node refuses its bids, and says why. It recognizes them by their headers, `Accept: */*` and no `User-Agent`, if nobody has asked for that builder's terms in four epochs, as 0.6.0 does in each round. This release sends a `User-Agent`.

| Option | Why it lost |
| --- | --- |
| Serve the block without its operations | It has another root, which the builder would sign |
| Leave operations out of a block with such a bid | The proposer cannot tell, and the builder would starve them |
| Refuse only while operations are pending | One can arrive between the bid and its block |

**Cost.** A builder of 0.5.3 stops at the upgrade, even on a chain without operations. Another builder with those headers must add a `User-Agent`. A proxy that adds one hides an old builder.

**Test.** `paid_bid_is_refused_if_its_requests_are_those_of_release_0_5_3`.
