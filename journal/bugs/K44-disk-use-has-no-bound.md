# K44: disk use has no bound (a limit of the design)

Known from [unfinalized-memory.md](../unfinalized-memory.md). History is never pruned, and a stall of finality keeps about 1 GB a day.

The promised bound is on memory, queues and requests, not on disk. A disk bound would break two other promises: verified history stays
verified, and a node that reports a full head stores its payload. An unfinalized block can still become the head. A full disk
stops the node without a loss, which the `disks` scenario tests.

Memory grows by about 10 KB for each period of 27 hours, or 3 MB a year. `docs/limits.md` states both rates. The one case of disk growth
beyond them was F55.
