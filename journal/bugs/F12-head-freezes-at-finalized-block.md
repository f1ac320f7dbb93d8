# F12: the head freezes at the finalized block after an interrupted catch-up

An independent test of the core cut a node off while it had the majority's blocks but not their payloads. Its head moved back to the
new finalized block and stayed there, although it signed about 50 further blocks.

## Cause

Fork choice restarts at a finalized block whose ancestors' payloads are missing. That checkpoint is then also the justified one, but the
block's own state has justified only an earlier epoch. Until the justifying descendants are connected, every new block has that lower
voting source, and two epochs later none is viable. The head is the justified block by rule.

## Fix

A leaf is also viable if no live block has a later source. A node that has the justifying blocks evaluates as before, so only a head that
was frozen changes. The head still moves back once: the old one conflicts with finality. The same cause froze [F52](F52-network-from-checkpoint-freezes.md).

The first version also applied while the finalized block is the only live block. That turned one recorded trace's duty head from empty to full, and
is not needed for a child to become viable. All recorded traces match.

Test: `head_advances_while_the_payloads_after_the_finalized_block_are_missing`. In the rerun the head was of the current slot 200 slots later.
