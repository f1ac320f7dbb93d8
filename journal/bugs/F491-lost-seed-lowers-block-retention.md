# F491: A lost seed made an unchanged block retention delete the share (fixed)

An independent test of the shares found it. A node always ran with `--history-share 0.5 --block-retention 70000`. After the loss of `history/share-*`, it deleted
11 of its 20 block segments of period 0, without any peer.

**Cause.** Only those files had the block retention. The same option then counted as lowered from `auto`, which ends the protection of blocks from another seed.

**First fix.** `history/retention` got both retentions. With all three files lost, the directory then equalled a generated one, and a number still counted as lowered.

**Fix.** An absent file is no longer evidence of anything. An option counts as lowered only against a stored policy, or in a directory that shows that it never had a seed:
one in the format of 0.5.3, or one that the generator has marked. Two more inputs had the same fault:

| Unknown input | It counted as | Now |
| --- | --- | --- |
| The anchor, lost with the seed | An empty history, so nothing was inherited | All that the manifest lists is inherited |
| A signer's keys, before it connects or has their indices | No stake, so a number deleted down to 1/64 | The share waits for them |

**Tests.** `unchanged_retentions_delete_nothing_after_the_loss_of_the_seed`, `explicit_retention_waits_for_the_stake_of_a_new_seed`, `stake_is_unknown_until_the_signer_names_its_keys_…`.
