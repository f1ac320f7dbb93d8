# K9: a wiped node whose clock is before genesis reports the genesis block

The simulator found it, and a test on processes confirmed it: after finalized epoch 2, a wiped node reported epoch 0, whatever its peers said.

A node without keys trivially had "a record of no signature for every key", and so took the network for new. It now needs a record that `genesis` or `keys install` wrote.
With such a record and such a clock, the first signed block that a peer shows it ends the exemption.

Tests: `wiped_node_takes_no_clock_before_genesis_for_a_new_network`, `unused_record_and_a_clock_before_genesis_end_at_the_first_block_of_a_peer`. In the rerun the node gave no lower answer.

Cost: a node without validators reports its first head of a new network after genesis, once it has evidence. A validator that is restored to its unused record, with a clock
before genesis and no peer, still has the inputs of a real launch.
