# F360: a trial probe kept an overdue item from being requested again

A review of the fix of [F195](F195-silent-peers-delay-a-join.md) suspected it, and a test of the scheduler showed it. It was not arranged on processes.

**Cause.** Being overdue was a mark that passed from one request of an item to the next. A short probe could take it and pass it to nobody, so an idle proven peer
waited for the timeout of the first request.

**Fix.** The [request tracker](../request-tracker.md) stores no mark. At each offer it computes whether each request is overdue for that peer, from its age and its bytes.

Test: `overdue_request_is_repeated_after_its_copies_have_failed`.
