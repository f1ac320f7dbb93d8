# F254: After a long stall, a node with `--history-slots` deleted the last payload of each chunk

An independent test of the history found it. The node had joined with `--history-slots 0 --payload-retention all` during a stall of over 8,192 slots, and lost 5 of 747 payloads. 0.5.0 does the same.

**Cause.** The chunks of that period [had no branch](F256-stall-unlinks-verified-chunks.md), so each became a suffix. A suffix took its last block's child from the next chunk, which was missing too, and the chain store then released the payload.

**Fix.** The child comes from the chain store if no chunk has it.

**Test.** `stall_of_over_a_period_after_a_join_loses_no_payload`.

**Rerun** on processes, with the fix of F256 too: none of 592 payloads was lost.

**Cost.** A binary search of stored blocks for each suffix.
