# F277: the window of shards left a slow downlink idle

An independent test of the fix of [F218](F218-shards-flood-slow-downlink.md) found this regression, which was never released. Validators had downlinks of 16 Mbit/s with queues of 20 ms, and round trips of 100 ms.
The chain included 17 of 44 payloads of 7 to 8 MiB, and on release 0.5.1 37 of 57.

Losses at the short queue shrank each window far below the link's rate, and that fix applies the window to a whole backlog of shards.

Shards may now always use 1.25 times the rate that their connection has just delivered. Factors of 1.5 and 2 failed the tests of F218, and 1.5 also one of [F219](F219-slow-relays-make-payloads-late.md).
With 1.25, the mean and longest delays of those two cases were no higher than without the rule, in 12 and 24 seeds on virtual links.

Test: `losses_at_a_short_queue_do_not_leave_a_slow_downlink_idle`. In one rerun on processes with 7,000 KiB, the chain included 9 of 9.

Cost: the queue dropped 41,000 packets in that run, against 27,000 to 30,000 before, and 61,000 to 70,000 on release 0.5.1.
