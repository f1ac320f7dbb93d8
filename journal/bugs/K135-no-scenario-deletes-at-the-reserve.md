# K135: No scenario deleted at the reserve (fixed)

A model's review found it. Since deletions need the stake's promise, `shares/full-disks` shows only that full validators keep everything.

**Fix.** In `shares/one-full-disk`, an eighth of the stake is at its reserve. The run fails unless that node deletes two segments, and a reader then gets every payload.

**Runs.** The first five ran on three cores that other work shared, and failed: 283 to 1,138 of about 1,500 blocks were late, and the reader did not finish. The best deleted three segments, and read back 5,970 of 10,000 items
without a wrong answer.

The unchanged scenario then passed its one run on three reserved cores, with a development build. The full node deleted 4 segments, the reader got 10,183 items, and 125 of 1,390 blocks were late.
Its nine nodes need 16.5 ms each in a slot of 120 ms, or 1.2 cores without the launcher. That the earlier failures came from the shared cores is inferred from their late blocks.
