# F491: A lost seed made an unchanged block retention delete the share (fixed)

An independent test of the shares found it. A node always ran with `--history-share 0.5 --block-retention 70000`. After the loss of `history/share-*`, it deleted
11 of its 20 block segments of period 0, without any peer.

**Cause.** Only those files had the block retention. The same option then counted as lowered from `auto`, which ends the protection of blocks from another seed.

**Fix.** `history/retention` has both retentions, and a new policy starts from them. The start warns of the lost seed.
If all three files are lost, the directory equals one of release 0.5.3, and a number counts as lowered.

**Test.** `unchanged_block_retention_deletes_nothing_after_the_loss_of_the_seed` in `cassowary-storage`.
