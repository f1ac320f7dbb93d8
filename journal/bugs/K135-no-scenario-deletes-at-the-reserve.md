# K135: No scenario deleted at the reserve (open: the new scenario has not passed yet)

A model's review found it. Since deletions need the stake's promise, `shares/full-disks` shows only that full validators keep everything.

**Fix.** In `shares/one-full-disk`, an eighth of the stake is at its reserve. The run fails unless that node deletes two segments, and a reader then gets every payload.

**Runs.** All five ran on three cores that other work shared, and failed: 283 to 1,138 of about 1,500 blocks were late, and the reader did not finish. The best deleted three segments, and read back 5,970 of 10,000 items
without a wrong answer. It needs a run on idle cores.
