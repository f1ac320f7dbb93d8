# K25: no restarted node signs while half of the stake is out of reach

It is a stated cost of [readiness](../readiness.md). If that half is gone for good, the inactivity leak needs `--waive-evidence`.

Now that a [copied record](K1-restored-majority.md) is detected, I considered letting every other node resume without evidence. That was rejected: a restored snapshot that is cut off has the same directories, clock and messages, and
would revert finality and be slashed. It would also report a stale head as current. No fix keeps both promises, so the node keeps the safe one.

It is therefore a limit. In `loss_of_half_of_the_stake_equals_a_restart_in_a_partition`, a node gets identical inputs after the loss and behind a partition. With the waiver it resumes in the first run, and in the second
reports a chain that the running majority has left 130 slots earlier.
