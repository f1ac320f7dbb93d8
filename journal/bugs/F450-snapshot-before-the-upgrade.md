# F450: a snapshot that is restored just before the upgrade gets no fence

Closed: the first start after an upgrade from 0.5.3 counts as a reboot. Test: `upgraded_directory_needs_a_fence_although_last_current_is_of_this_boot`.

## Cause

The migration took a `last_current` of release 0.5.3 from this boot as a marker, so that an upgrade cost no votes. That file is in the keys directory, and a snapshot of the disk restores it together with the record and its stamp.

Two nodes with all of the stake ran 0.5.3 with their keys directories on ext4 images. They reported epoch 4 as finalized, were restored to a snapshot from two epochs before, and started with the new release.
Epoch 2 was then reported as finalized, and the keys signed without a fence.

## Options

| Option | Result |
| --- | --- |
| Accept `last_current` while it is under four slots old | A snapshot of that age can still hide votes, and the block that finalized an epoch. Release 0.5.3 needed limits on checkpoints for exactly that case |
| Never accept it | Chosen. It deletes the file's decoder |

Release 0.5.3 keeps nothing outside its directories, so no rule can tell its restored snapshot from its original.

## Cost

An upgraded node's keys vote again from the next epoch, since the old record does not say that the epoch's committees are fixed. Finality is not delayed while under a third of the stake is upgraded in one epoch.
While finality stalls and over a third of the stake is absent, an upgraded node needs `keys accept-copy`, like a rebooted one.
