# K72: `clock-restore` 27000531 stops for duplicate keys

The simulator found it. In the log of release 0.4.0, host 0 has 44% of the stake in reach. It becomes current when host 1 starts, six slots later, with an intact data directory and the same lag of ten slots.
That is the cause of [K32](K32-false-duplicate-stop.md), whose tests repeat this sequence without a seed. This seed restores a snapshot across a reboot, which is the case that stays open.
