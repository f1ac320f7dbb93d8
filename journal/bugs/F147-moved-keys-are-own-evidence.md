# F147: keys that move to a stale, cut-off node finalize a second chain

Closed by [the fence](../recovery.md), which replaces the confirmations of former nodes. Test: `keys_that_move_twice_do_not_vote_beside_their_stale_first_node`.

## Until release 0.5.3

An independent test of the operator's tools moved all keys to a follower that had stopped in slot 40 and reached no peer. It reported epoch 0 after the network's 3, and finalized its own fork.

The fix of [F123](F123-added-keys-surround-their-votes.md) marked such keys only towards other nodes. They are now no intact signers for their own node either, which then needs an intact third.

That alone halted healthy networks, as a second independent test and seed 71000035 of `lost-records` showed:

| Case | Rule |
| --- | --- |
| A move of two thirds of the stake stalls the chain itself | A justified previous epoch suffices, and so does 95% of the stake beside a current peer, such as the former node |
| A restart before the keys' first vote | The record's stamp stores that they have regained their source |
| `keys accept-copy` on a lost record | It stores the same |
| One added key ruled out a quick restart | It does so only once 95% of the stake has signed |

The tests are in `crates/protocol/tests/readiness/moved_keys.rs`, with `a_recovery_lasts_until_another_node_can_have_signed`. In the reruns on processes, a stopped and a running target were silent until the heal, and there was one chain. Finality resumed after three moves and one `accept-copy`, and a node with an added key restarted quickly.

### Beside a stale follower

Any current peer stood for the former node, so a stale node that got 95% of the stake beside a stale follower still built a second chain. A status now names some of the validators whose keys have left its sender,
and the target needs the head of a peer that names one of its keys. The entries are in an existing list, since earlier releases ban the sender of a changed message.

Tests: `keys_of_all_stake_that_move_to_a_stale_node_beside_a_stale_follower_do_not_vote`, `node_from_which_keys_moved_before_its_finality_does_not_confirm_their_next_move`. On processes, the network of release 0.5.0 did not recover after the heal, and the fixed one did, with a follower of release 0.4.0.

Cost: after a slow move of two thirds of the stake, the node needs `--waive-evidence` if over 5% is absent, or if the former node is no peer or runs a release before 0.5.1.

### Keys from two nodes

One confirmed key stood for all added ones. If the other former node was cut off with two thirds of the stake, the target built a second chain. It now samples its added keys by stake, and needs a confirmation for 31 of 32 samples.
A former node also answers for keys that left before its finality, with another tag, so that a move in several steps resumes.

Tests: `keys_from_two_nodes_await_the_one_that_is_cut_off`, `finality_resumes_after_a_slow_move_from_two_connected_nodes`. On processes, release 0.5.1 had 46 of 64 validators slashed and did not recover. With the fix none was, and finality resumed after the heal.

Cost: without an intact third, [every former node must be a peer](F323-slow-move-needs-former-nodes.md), or the target needs `--waive-evidence`. A status has up to 512 bytes more during the wait. A former node of release 0.5.1 confirms one sample in each exchange.

### What stays open

Keys can move twice, with the second node cut off from the first and the third since before it got them. Nothing of the second then reaches the others: the operator carries only the entries of `validator_keys.json`.
They have the inputs of a run in which the keys were idle until a slow move from the first node, and must vote there. No fix is possible that lets that move resume.
`keys_that_move_twice_do_not_vote_beside_their_stale_first_node` is expected to fail, and `finality_resumes_after_most_keys_move_to_a_connected_node` has the slow move.
