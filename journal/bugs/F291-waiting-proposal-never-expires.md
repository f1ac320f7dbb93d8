# F291: a proposal that waits for its signing record never expires

An independent test of the core stalled a node's keys disk for 50 slots. The node then published a block that was 43 slots old, although waiting messages are dropped after 16. The block was an orphan. Release 0.4.0 has this too.

**Cause.** Messages expired only when new ones were added, and none is added while a proposal waits.

**Fix.** They expire in each poll.

**Test.** `a_proposal_is_dropped_once_it_has_waited_over_16_slots_for_its_record`. The rerun on processes showed no late block.
