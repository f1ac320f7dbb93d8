# K44: disk use has no bound (a limit of the design)

Known from [unfinalized-memory.md](../unfinalized-memory.md). History is never pruned, and a stall of finality keeps about 1 GB a day.

The promised bound is on memory, queues and requests, not on disk. A disk bound would break two other promises: verified history stays
verified, and a node that reports a full head stores its payload. An unfinalized block can still become the head. A full disk
stops the node without a loss, which the `disks` scenario tests.

Memory grows by about 10 KB for each period of 27 hours, or 3 MB a year. `docs/limits.md` states both rates. The one case of disk growth
beyond them was F55.

## Without the stake's promise

While over a third of the stake promises nothing, every node [keeps every payload](F510-false-announcements.md). Take two networks in which the same 60% of the stake promises, and announces each segment.
In the first, those are honest and the rest is full. In the second, a third of all stake promises falsely, and the honest promisers' share is too small to cover every segment. A node gets the same bytes in both until it deletes.
So it cannot delete, and confirmed data must not be lost. Refusing new payloads ends its following of a full chain, just as its exit does. No design gives it both a bounded disk and the head.

The operator can add space, or accept the risk with [`force:`](K110-explicit-retention-deletes-the-last-copy.md). Two mitigations are not built:

| Design | Obstacle |
| --- | --- |
| A second bit in `graffiti` tells a full staker, which keeps an unpromised segment, from one with a lower share. Small nodes could then delete | It helps no staker with a 64th of the stake, whose share is everything |
| A node near a full disk stores no payload and votes it absent, so that a full majority continues with empty blocks | Builders pay for payloads that they have revealed in time, and sync needs a state in which it fetches none |
