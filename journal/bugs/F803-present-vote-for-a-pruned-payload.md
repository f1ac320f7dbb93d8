# F803: a node published a vote for a payload that it had just pruned (fixed)

The simulator's family `stake-cuts` found it in 2 of its first 340 seeds. At a heal, a PTC vote waited for its signing record while the other side's finality pruned its block. It then left as "present", although the node no longer had the payload.

**Fix.** The node drops such a vote. It costs nothing, since no peer can count a vote for a pruned block.

**Test.** Seed 324 in `one_side_finalizes_at_most_while_large_stakes_join_or_leave`.
