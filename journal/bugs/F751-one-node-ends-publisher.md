# F751: One node's state ended a publisher

**Found by** two independent model-run tests, `slow_node_expires_current_publisher` and `publisher_exits_on_first_503_after_outage`.

**Cause.** Each node's round judged the age of its own copy of the follower, which a slow response let expire. And any failed round counted towards the 128 answers of 503 that refuse a root.

**Fix.** A copy's expiry ends the process only if no other node has advanced the follower meanwhile, in the light client too. Judging only the shared follower was wrong: a root of version 1 learns of its expiry from the updates. Only successive 503s count, and only for an operator's root from which nothing has been proven yet.

**Cost.** A publisher whose nodes answer 503 for its stored root or for genesis warns without end.

**Tests.** `response_that_outlasts_the_trust_period_does_not_end_a_current_publisher`, `outage_does_not_count_as_a_refusal_of_the_trusted_root`. The light client's part has no test.
