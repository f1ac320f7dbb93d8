# K73: view digests differ after one node has adopted its floor

Closed: a node no longer adopts its floor. It signs, and reports once a held block finalizes the floor or a later checkpoint. Its store never holds finality without a proof, so the wait outlasts a restart, which the second attempt below lacked. Test: `floor_that_no_block_proves_is_not_reported_also_after_a_restart`.

## Until release 0.5.3

The simulator found it in `blackout` 25280383: heads were equal, and one digest differed for over four slots. It stays open. Seed 91000133 has the same symptom on a wiped host that kept its floor, and its log shows a floor that no peer serves.

`adopted_floor_changes_neither_the_head_nor_the_view_digest` confirms the cause without a seed, and is expected to fail. The block that finalized a checkpoint is lost everywhere, and only one node's floor remembers it. The digest
hashes the finalized checkpoint, so it differs until the network finalizes again. The heads are equal there.

The others cannot adopt the checkpoint, because its proof is lost. The node cannot drop it, because finality would revert. So the nodes have different inputs of fork choice.

**The first attempt** left the finalized checkpoint out of the digest. The digests still differed, because finality also decides which blocks and votes count. Leaving those out too would let equal digests have different heads:
in `finality_alone_can_change_the_head_below_the_justified_block`, pruning a fork uncovers its voters' earlier votes, although the justified checkpoint is the same. The different digest is therefore the right answer,
and the heads can differ in that way until the next finalization.

**The second attempt** let a node that has adopted its floor sign, and report nothing until a held block proves that finality or a later one. The node in the test then reported no digest, and the other 123 readiness tests passed.
It was not kept. The node is then silent for as long as finality stalls, and the lost block often causes that stall, because it justified the source of recorded votes. The wait also ends with a restart: the node's store then equals that of a checkpoint joiner,
which has no proving block either. Closing that needs the adoption on disk, which was not built.
