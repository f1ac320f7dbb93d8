# K92: the simulator excuses blank nodes before genesis, and false duplicate stops

A review of the checker found both. They hid [K9](K9-clock-before-genesis.md) and [K32](K32-false-duplicate-stop.md).

A host now looks new only with an unused signing record, so a wiped one is held to what its peers have. `file-restore` has neither excuse. The families that restore snapshots keep the one for duplicate stops, since that case of K32 stays open.

Since [F520](F520-record-equals-a-launch.md) is fixed, only a host with a matching marker may start without an answer, and no loss is excused for a launch.
