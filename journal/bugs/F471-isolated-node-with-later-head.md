# F471: A node without peers and with a later head took its signer's presence (fixed)

As in [F470](F470-isolated-node-takes-presence.md), the whole network restarts, and one node reaches its signer but no peer. If that node had a block that the others lacked,
it outranked them in every slot, so the signer's stake counted for no other node. Nothing slashable was signed.

**Fix.** After 8 slots in which no attached node has its answer, all chains that justify the keys' recorded sources are equal, and get presence in round-robin order. The later block is
then orphaned, as if its holder had lost power. A chain below those sources still yields: the keys could not vote on it, so its answer would only let a stale head be reported.

Passing the missing blocks through the signer was rejected without a measurement, since the signer has no chain.

**Test.** `node_with_a_later_head_and_no_answer_yields_to_the_chains_on_which_the_keys_can_vote`.
