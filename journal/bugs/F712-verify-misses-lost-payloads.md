# F712: `history verify` exited with 0 after a loss (fixed)

An independent model-run test found it (`history_verify_misses_lost_payloads`): 249 retained payloads were gone. Damaged snapshots and files of the share's policy passed too.

**Cause.** The payload retention had two owners, and offline commands passed the default. Absent payloads then counted as pruned surplus. Nothing read the other files, and a second run forgot what the first had found.

**Fix.** The stored policy is the only owner. `OfflineHistory::open` applies no retention, so every listed payload counts, also surplus, which can be the last copy.
The audit checks the snapshots and the policy's files, and counts the items that still await their repair.

**Cost.** The command exits with 1 until the node has fetched what is lost.

**Tests.** `audit_reports_every_lost_payload_until_it_is_repaired`, `audit_reports_and_replaces_damaged_snapshots_and_policy_files`.
