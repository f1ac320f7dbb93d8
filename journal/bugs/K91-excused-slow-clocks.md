# K91: the simulator excuses every start on a slow clock

A review of the checker found that any lag made a start owe nothing without a reachable peer. That hid K2, K3, K4 and K8.

A start now counts as `SlowClock` only if the host has no record from the same boot, also for a snapshot. In `file-restore` it waives only the count of the stake in reach, and never finality, a head or a signature.
A restart is quick only by the real time, and never after a reboot or from a copy. [K90](K90-excused-restores.md) has the runs.
