# K71: `clock-restore` 23180275 stops for duplicate keys

The simulator found it, and it was put down to the checker. The log of release 0.4.0 shows that the checker was right: host 0 had a minority in reach, and became current on stored votes of a peer that started five slots later with the same lag.
[K32](K32-false-duplicate-stop.md) has the fix, the tests that need no seed, and the case that stays open. This seed restores a snapshot across a reboot, which is that case.
