# F255: Each start on a full disk wasted the space that had been freed

An independent test of the history found it. The disk filled while the payloads of a stall were archived. The node needed about 40 MB, and still exited after the disk had grown in steps to 91 MB. 0.4.0 does the same.

**Cause.** Each attempt appended its payloads after those of the failed one, which no manifest listed.

**Fix.** A payload file is cut to its listed payloads before the next append. Cutting it at each start would also delete the files of a lost manifest, which no peer may be able to replace.

**Test.** `failed_commits_leave_no_payloads_on_disk`.

**Rerun** on processes: the node runs again as the disk grows in the same steps.

**Cost.** None was measured. Space that an earlier release has wasted before a later payload stays in use until the file leaves the retention.
