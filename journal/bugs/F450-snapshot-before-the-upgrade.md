# F450: a snapshot that is restored just before the upgrade gets no fence

Open. The migration takes a `last_current` of release 0.5.3 from this boot as a marker, so that an upgrade costs no votes. That file is in the keys directory.
A snapshot of the disk restores it together with the record and its stamp. If the next start is the first of this release, and the machine has not rebooted, the record counts as current.

Two nodes with all of the stake ran 0.5.3 with their keys directories on ext4 images. They reported epoch 4 as finalized, were restored to a snapshot from two epochs before, and started with this release.
Epoch 2 was then reported as finalized, and the keys signed without a fence. With this release before the restore too, the nodes reported nothing, with or without a reboot.
A restore by copying files is detected by the stamp.

Release 0.5.3 keeps nothing outside its directories, so this start equals an upgrade after a long stop. Ignoring `last_current` would close the bug, and make each upgrade cost as much as a reboot.
That was not tried. Until then, reboot a machine between a restore and its upgrade.

Test: `snapshot_that_is_restored_just_before_the_upgrade_gets_no_fence`.
