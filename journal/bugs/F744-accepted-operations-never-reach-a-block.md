# F744: Accepted operations stayed in one node's pool

**Found by** an independent model-run test, `accepted_operations_never_reach_a_block`. Without a fault, up to 90% of the transfers that a node without validators had accepted reached no block.

**Cause.** The relay reorders messages, and drops further copies of one that it has delivered. A pool refused a nonce gap, and nothing sent an operation twice. A node that was restarting or cut off missed operations in the same way. Eviction and replacement also dropped operations that had got 200.

**Fix.**
- An operation that arrives before its predecessor, or before the block that funds it, waits for up to 2 slots within its peer's limit of unverified bytes.
- Every node publishes again what a block on its head could have included in 3 consecutive slots, with that sender's later operations.
- The node that answered 200 retains the operation until it is finalized or expires, and returns it to the pool whenever the head can take it. It answers 503 when it retains 12,288.
- A replacement keeps the later operations that the balance covers.

**Cost.** One selection of a block's operations in each slot, and up to 64 KB of repeated operations. Retained operations take at most 10 MiB in their encoding. A sender's retained operations are dropped once the head has refused the next of them for 512 slots, as after the expiry of a predecessor. Above three quarters of the limit they are dropped at once: an independent model-run test, `unpayable_operations_fill_retention`, filled the first version with operations that their senders could no longer pay.

**Tests.** `operations::tests::delivery`. The simulator's users now submit as the API does, also in series of up to 64 nonces, and `AcceptedOperations` checks the promise. With the planted bug `operation-not-repeated`, 5 of 60 runs of the family `upgrade` fail.
