# F471: A node without peers and with a later head took its signer's presence (fixed in part)

As in [F470](F470-isolated-node-takes-presence.md), the whole network restarts, and one node reaches its signer but no peer. If that node had a block that the others lacked,
it outranked them in every slot, so the signer's stake counted for no other node. Nothing slashable was signed.

**Fix.** After 8 slots in which no attached node has its answer, all chains that justify the keys' recorded sources are equal, and get presence in round-robin order. The later block is
then orphaned, as if its holder had lost power. A chain below those sources still yields: the keys could not vote on it, so its answer would only let a stale head be reported.

Passing the missing blocks through the signer was rejected without a measurement, since the signer has no chain.

**Open.** An independent test on processes, with half of the stake in the signer, showed two stalls that last until the isolation ends or the node is stopped:

- The keys have voted with a source that only the isolated node justifies. No other chain could get their votes.
- The isolated node restarts within four slots, and its marker makes it current. Presence for a waiting node would then vouch for one chain while the keys vote for another.
  The signer would have to rank each side by the stake that it reaches besides the signer's own. `known_issues::a_current_node_without_peers_gets_every_nomination` shows it.

**Test.** `node_with_a_later_head_and_no_answer_yields_to_the_chains_on_which_the_keys_can_vote`.
