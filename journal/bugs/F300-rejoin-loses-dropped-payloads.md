# F300: a rejoin from a checkpoint loses the payloads behind a damaged block

In the test that found [F299](F299-finality-overtakes-dropped-payloads.md), the archive restarted with a recent `--checkpoint`. In 13 of 16 flips it lost every payload after the damaged record, 115 to 211.

**Cause.** `keep_payloads` copies only the payloads in the chain store's table, which lacks the descendants of a damaged block. After the jump, the scan for dropped records ignores their slots.

**Fix.** It also copies the dropped payloads from the log.

- Each must match its block's record. The damaged block's own payload has none, and is copied only if a start reaches it without a search for a header, since a builder can embed records in a payload.
- The log still has forks that finality has pruned, and no later chunk checks a slot that the history already has. Up to the history's anchor, a dropped payload is therefore copied only if that anchor names its block.
- As in [F253](F253-rejoin-deletes-payloads.md), the branch with the newest block wins a slot that two forks fill. Record headers link a dropped branch to the finalized block. If the damage is in a header, a stored fork wins.

**Tests.** `dropped_payloads_are_kept_across_a_jump_of_the_anchor`, `distant_jump_prefers_the_newest_branch_and_keeps_no_fork_of_archived_slots`, `dropped_payload_behind_a_damaged_header_needs_a_matching_block`.

**Rerun** on processes, with 16 damaged block records: release 0.5.2 lost 75 to 234 payloads in each run. The fix lost none after a flipped bit, and the block's own payload in the 4 runs with an [overwritten header](F320-lost-header-costs-payloads.md).

**Cost.** After damage or a torn write, such a start reads the record headers of the affected segments, and keeps those of the dropped records in memory during the copy.
