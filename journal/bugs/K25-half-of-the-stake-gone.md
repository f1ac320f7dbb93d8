# K25: no restarted node signs while half of the stake is out of reach

It is a stated cost of [readiness](../readiness.md). If that half is gone for good, the inactivity leak needs `--waive-evidence`.

Now that a [copied record](K1-restored-majority.md) is detected, I considered letting every other node resume without evidence. That was rejected: a restored snapshot that is cut off has the same directories, clock and messages, and
would revert finality and be slashed. It would also report a stale head as current. No fix keeps both promises, so the node keeps the safe one.

`network_resumes_after_an_outage_that_ends_over_half_of_its_stake` is expected to fail. `restored_site_without_a_majority_is_silent_until_the_partition_heals` is the run in which the same two hosts must stay silent.
