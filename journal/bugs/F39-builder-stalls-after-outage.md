# F39: The builder stalled after an outage of over 8,192 slots

An independent test of the clients found it.

**Cause.** The builder walked back by root to the last finalized block that it had seen. A node finds a finalized block by its root for
8,192 slots only.

**Fix.** Finalized bids are settled with the history records of their slots. The walk by root ends at the oldest bid that is left.

**Test.** `builder_continues_after_an_outage_whose_blocks_no_root_finds` in `crates/cassowary/tests/api/publishing.rs`.

**Rerun** on processes: 10 of 10 lines, and exit code 0.
