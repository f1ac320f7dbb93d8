# F714: The disk was neither measured nor scrubbed while finality stalled (fixed)

An independent model-run test found it (`disk_status_freezes_without_finality`): 418 MB reported with 14 MB free.

**Cause.** Only a finalization or a commit started the share's job. Only a finalization gave the scrub its budget, and only a commit rebuilt damaged records.

**Fix.** The job runs in every slot, and commits the damage that reads have found. A timer renews the budgets of the scrub and of the searches for holders while no checkpoint is finalized.

**Cost.** One job a slot, which visits every segment. Four tests that required no timer now count the wakeups.

**Test.** `disk_is_measured_and_scrubbed_while_finality_stalls`.
