# F360: a trial probe kept an overdue item from being requested again

A review of the fix of [F195](F195-silent-peers-delay-a-join.md) suspected it, and a test of the scheduler showed it.

**Cause.** When the copy of an overdue request fails, the item's newest request becomes a straggler. That could be a trial probe, which passes the mark to nobody when it ends.
An idle proven peer then waited for the timeout of the first request.

It is open, and was not arranged on processes. Giving the mark to the newest request that is not a trial probe passed the test, but had no independent test and was not released.
`straggler_is_repeated_after_its_copy_fails_during_a_trial_probe` is expected to fail.
