# K73: view digests differ after one node has adopted its floor

The simulator found it in `blackout` 25280383: heads were equal, and one digest differed for over four slots. It stays open.

`adopted_floor_changes_neither_the_head_nor_the_view_digest` confirms the cause without a seed, and is expected to fail. The block that finalized a checkpoint is lost everywhere, and only one node's floor remembers it. The digest
hashes the finalized checkpoint, so it differs until the network finalizes again. The heads are equal, since every node has justified that checkpoint.

The others cannot adopt it, because a floor has no proof. The node cannot drop it, because finality would revert. Leaving finality out of the digest would let equal digests have different inputs of fork choice.
