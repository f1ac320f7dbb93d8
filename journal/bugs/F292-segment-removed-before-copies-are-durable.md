# F292: a segment is removed before the copies of its dropped blocks are durable

A review of the fix for [F121](F121-repair-at-heal-drops-branch.md) suspected it, and a test confirmed it. After damage and the download of an anchor, a node imported 18 blocks again from its old segment and removed that segment.
A power loss then lost all 18. It has not been shown on processes.

**Cause.** The end of the scan released the segment, and only a payload or finality would have synced the copies.

**Fix.** The scan syncs the log before it releases the segment.

**Test.** `segment_with_dropped_blocks_stays_until_their_copies_are_durable`.

**Cost.** One fsync on the head thread after a start or repair that finds damage or a torn log.
