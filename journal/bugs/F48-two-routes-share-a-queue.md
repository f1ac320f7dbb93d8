# F48: A flood of `validators` filled the queue of `validator_balances`

An independent test of the API found it. Requests for balances got 503 during a flood of the other route.

**Cause.** A queue is selected by the type of the task's closure, and both routes used one closure.

**Fix.** Each route has its own closure.

**Test.** `flood_of_validators_leaves_the_queue_of_balances_free` in `crates/cassowary/tests/api`. On processes, 0 of
223 requests got 503.

**Cost.** None.
