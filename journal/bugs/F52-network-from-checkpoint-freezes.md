# F52: a network that restarts from an exported checkpoint alone never advances its head

An independent test of the operator's tools removed every data directory, and started all nodes from an exported checkpoint. They were
current and signed blocks, and the head stayed at the checkpoint.

The cause and the fix are those of [F12](F12-head-freezes-at-finalized-block.md): no child of the anchor was viable. In the rerun, the head was of the
current slot 200 slots later.

## Finality does not return

The validators still report `source_too_low`. To finalize epoch `e`, two thirds of the stake have signed a vote with a source of at least `e`.
The checkpoint's state has justified an earlier epoch, and the blocks that justified `e` are lost. Every vote that this chain can include has that earlier source
and a later target, so it surrounds the recorded one. A node can thus keep either finality or the promise that no honest validator is slashable, and
it keeps the promise. One surviving data directory has the missing blocks.

Test: `head_advances_from_a_checkpoint_whose_descendants_are_lost`.
