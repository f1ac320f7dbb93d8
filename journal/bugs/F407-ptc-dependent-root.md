# F407: PTC duties name another dependent root than the Beacon API

The Beacon API's `getPtcDuties` names the last block before the previous epoch, since Gloas fixes each PTC one epoch ahead. The node names the last block before the duties' own epoch.

**The node's root is the right one for this chain.** Seats are drawn by the effective balances of their own epoch, so a slashing in the last block before it changes them. With Gloas's root, two different lists would have
one `dependent_root`, and a client would keep the wrong one after a reorganization. The Beacon API makes the same exception for Gloas's first epoch, for the same reason.

Drawing the seats an epoch earlier would change the state transition of version 1, so it was not tried. `docs/api.md` now names the deviation.

**Test.** `dependent_root_of_ptc_duties_is_the_last_block_that_can_change_them` builds two branches that agree on Gloas's root and have different duties.
