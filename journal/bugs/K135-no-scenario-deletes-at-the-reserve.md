# K135: No scenario deleted at the reserve (fixed)

A model's review found it. Since deletions need the stake's promise, `shares/full-disks` shows only that full validators keep everything.

**Fix.** In `shares/one-full-disk`, an eighth of the stake is at its reserve. The run fails unless that node deletes two segments, and a reader then gets every payload.
