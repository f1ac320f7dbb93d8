# F188: a cut-off node reports after a restart on a fast clock that is soon corrected

The simulator found it in `clock-restore` 91000288.

A follower with an old data directory restarts within a slot, with its clock ten slots ahead. Two slots later the clock is corrected, and the node continues as after a quick restart.

The checker was wrong. The correction begins a new wait, and the node was current within four slots of it by both the system clock and the boot clock. A process that started at that instant would be quick too.
The checker had classified the start only once, by the wrong clock. It now classifies a waiting node again when its clock is corrected, by the same rule. All its other checks still apply.

`restart_on_a_fast_clock_that_is_soon_corrected_is_checked_as_a_quick_restart` runs a fixed list of faults, and fails with the former checker. `restart_on_a_fast_clock_is_quick_only_if_the_clock_is_corrected_within_four_slots`
shows that a later correction needs a majority. The seed passed in its rerun. The node is unchanged, so nothing was run on processes.
