# F122: a running node exits if the first sector of its log is lost

An independent test of the fix of [K27](K27-node-exits-on-damage.md) found it; release 0.4.0 has it too. Finality reads its block back, and for that opened the segment anew, which checks the preamble. Every other read used the open
file, so the repair found nothing to drop, and failed in the same check.

That read now uses the open file too. The record's own checksums still apply. At the next start the segment counts as lost, as before, and the node rejoins from its finality floor.

Test: `finality_advances_after_damage_to_the_preamble_of_an_open_segment`.
Its reproduction passes on the fixed node.
