# K5: a start with unused keys, then a restore from a recent backup, reverts finality

A test on processes started a node with its keys directory as `keys install` wrote it. It reported new finality at once, was restored from a backup of under four slots, and reported less.

The backup's limits did not bind the process in between, and its restart was quick. A [copied record](K1-restored-majority.md) now allows no quick restart. An unused directory that is a copy also keeps the limits
of any lost record for four slots.

Test: `recent_copy_or_a_reboot_allows_no_quick_restart`. In the rerun the node stayed silent. It remains possible if both restores are snapshots of a device, as part of K1.
