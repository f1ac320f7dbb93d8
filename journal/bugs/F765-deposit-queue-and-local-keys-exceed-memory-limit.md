# F765: a long deposit queue, and many local keys, exceed the memory limit (open)

An independent model-run test found it on release 0.6.0. Nodes took 385 of 258 MiB and 521 of 357 MiB.

## Local keys

**Cause.** The limit counted only registered validators. A local key has its secret key, an entry of 64 bytes in the signing record and two copies of its duty counts, and a start reads all keys as JSON.

**Fix.** The operator chooses that number, so the limit has 512 bytes more for each key of the node or its signer. It follows imports, and never decreases, since it bounds a peak.

**Cost.** A higher limit: by 7 MiB for 15,000 keys.

**Test.** `memory_limit_counts_the_keys_of_the_start_and_imported_ones`.

## The deposit queue

**Likely cause.** The queue has no bound, is encoded whole, and is scanned for each operation.

No fix has been tried, and no test in this repository shows it yet.
