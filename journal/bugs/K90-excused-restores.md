# K90: the simulator excuses restores beside a stale majority

A review of the checker found that a restored node owed only what its least advanced majority held, and that a conflict with a lost signature ended a run as a pass. That hid [K1](K1-restored-majority.md).

The new family `file-restore` draws the faults of the other restore families, with backups that are copies of the files. It has none of these excuses: every host owes all the finality, heads and signatures that it ever had.
It is one of the default families. Its seed 101 found a further [older head](K8-older-head-on-slow-clock.md).

The other families restore snapshots, for which K1 stays open, and keep the excuse.

