# F800: a summary outlived the schedule that it was written under (fixed)

An independent model-run test found both faces of it on processes, after splits of over 2,048 blocks.

- A node that had missed an upgrade dropped its old branch at its first start with the file. Its second start took that branch from the summary again and offered it, so every peer banned it for an hour.
- After an upgrade was withdrawn, the blocks that it had dropped did not return, and the network halted.

**Cause.** Which stored blocks a start holds depends on the schedule, but a summary did not name one, and invalidating it changed only memory. The start also checked only the newest block for other rules.

**Fix.** A summary has the schedule's digest, and applies to no other. A start checks the first block of each period among all that its summary does not cover. A block whose proposer the stored keys lack is left to the replay.

**Cost.** The first start after an edit of `upgrades.toml`, and the first one of this release, restore a long unfinalized chain without its summary.

**Tests.** `dropped_branch_stays_dropped_at_later_starts`, `removal_of_a_late_schedule_restores_the_dropped_blocks_after_a_summary`.
