# F188: a cut-off node reports after a restart on a fast clock that is soon corrected

The simulator found it in `clock-restore` 91000288. It is open, and no fix was tried. It was not run on processes.

A follower with an old data directory restarts within a slot, with its clock ten slots ahead. Two slots later the clock is corrected, and the node stops awaiting signatures.
By its log, it then takes the start for a quick restart, which the true times permit. The checker has classified the start by the wrong clock, and demands a majority. Either can be the one to change.

`restart_on_a_fast_clock_that_is_soon_corrected_awaits_a_majority` is expected to fail. It depends on the seed, so a change to any datagram can need another one.
