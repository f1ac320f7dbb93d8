# F192: skipped slots before a node's first chunk hid its older checkpoints

An independent test of the history joined with a `--history-slots` whose first chunk began within eight skipped slots. The node served none of the checkpoints before its join.

Its oldest snapshot was of the block before those slots. A replay, or a peer, asked for the blocks from the next slot, which lies in a chunk that the node lacks.
The reader now continues with a later chunk whose preceding header proves the slots between to be skipped.

Test: `blocks_are_served_from_skipped_slots_before_the_first_chunk`. In the rerun, all five joiners reached the head. Cost: none.
