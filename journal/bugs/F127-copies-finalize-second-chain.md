# F127: copies of 96% of the stake finalize a chain that conflicts with an intact node's

An independent test of the fix of [F99](F99-all-validators-restored.md) restored 96% of the stake from a chain that had justified the second epoch before their start. The cut-off 4% then finalized the next epoch, and the copies finalized a chain without it.

The rule bounded what was finalized at the start. An absent proposer can finalize one more epoch with votes that it already holds. With any stake absent, the chain must now have justified the epoch before the start.

Test: `copies_of_nearly_all_stake_are_silent_if_an_absent_proposer_can_finalize_beyond_their_chain`, which fails without the fix.

Rerun on processes: 95.2% of the stake was restored in slot 185 from slot 124, and cut off for 175 slots. On the fix's parent commit, the copies finalized epoch 13 and the intact node stayed at epoch 4 after the heal.
With the fix they were silent, in a run of 130 slots, and all nodes then finalized one checkpoint of epoch 11.

Cost: such a network needs `keys accept-copy` one epoch sooner.
