# F1011: a signer's hostile node decides alone while the honest ones are cut off

Open. Found by a model's review.

A signer counts only the nodes that are not cut off and have had their answer for two slots. If the honest nodes are all excluded, a hostile one is the only voter. It then gets sync votes for any block, and can stop keys as false duplicates until the signer restarts. Nothing slashable is signed.

| Option | Result |
| --- | --- |
| All current nodes count | The earlier rule. One healed node signed while two that were cut off outvoted its evidence of a duplicate, and the keys were slashed. Stopped keys are the smaller harm |
| The signer verifies the duplicate's signature | Not built. A node reports only the signers, and an aggregate needs the public keys of its committee, which the signer lacks |

**Test.** `hostile_node_beside_two_that_are_cut_off_stops_no_key` is expected to fail.
