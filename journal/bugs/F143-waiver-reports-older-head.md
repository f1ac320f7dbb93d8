# F143: `--waive-evidence` reports an older head

It was found by reading. The flag also skipped the wait for a new block, so a node that had lost its newest blocks reported slot 19 after 33.

That wait now stays if the head is before the recorded one, or if a node with validators has rebooted, which can lose that record too. An independent test found that the waiting process overwrote the record,
so that a second start reported the older head. Under the waiver, it is now written only from the first report on.

Tests: `waiver_reports_no_older_head_after_the_newest_blocks_are_lost`, `second_start_with_a_waiver_reports_no_older_head`. `floor_whose_finalizing_block_is_lost_becomes_the_finalized_checkpoint` had asserted the older head, and now asserts a new one.
In the rerun on processes, the first head was of slot 70 after 35, and a follower stayed silent across a second start.

The waiver still reported an older head if a follower's power loss took the record too, or if a start without the flag had overwritten it. The wait after a reboot now applies to every node that has reported before,
and no start overwrites the record while that is what demands a new block. Tests: `waiver_reports_no_older_head_after_a_follower_has_lost_its_record_of_it`, `waiver_reports_no_older_head_after_a_start_without_it`. On processes, release 0.5.0 reported slot 19 after 25 in both cases, and the fixed node was silent.

Cost: such a node reports with the next block that it sees or proposes, and has no quick restart until then. After a reboot, a follower of a network without proposers serves only verified history.
