# F703: the documented `touch` did not fence the reports

The check `touch_does_not_fence_finality` found it. After `touch signing_record.*` in an original directory, the node reported epoch 5, although its copy had reported 6.

**Cause.** Only the node's own record decided on the fence of its reports.

**Fix.** A signing record that is not current sets that fence too. The manual's command now names both records, for nodes without keys.

**Cost.** A node that gets its first keys in a stall reports only after `keys accept-copy`, which those keys need anyway.

**Test.** `replaced_signing_record_alone_also_fences_the_reports`.
