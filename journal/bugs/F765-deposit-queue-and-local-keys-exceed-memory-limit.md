# F765: a long deposit queue, and many local keys, exceed the memory limit (open)

An independent model-run test found it on release 0.6.0. Nodes took 385 of 258 MiB and 521 of 357 MiB.

**Likely cause.** The limit counts only validators. The queue has no bound, is encoded whole, and is scanned for each operation.

No fix has been tried, and no test in this repository shows it yet.
