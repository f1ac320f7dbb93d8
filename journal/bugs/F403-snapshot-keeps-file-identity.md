# F403: a restored btrfs snapshot reverts finality

Three of four nodes had their directories in one subvolume. Its snapshot kept inode numbers and times, so the stamps matched, and the finalized epoch fell from 6 to 2.

Closed: in the same boot the marker contradicts the record, and after a reboot [the fence](../recovery.md) holds. Test: `snapshot_of_most_stake_reverts_no_finality_with_or_without_a_reboot`. On processes with btrfs, the nodes logged the restore and reported nothing.
