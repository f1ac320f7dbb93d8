# F323: a slow move of two thirds of the stake needs every former node

This is now one case of a single designed wait, [the fence](../recovery.md). The node cannot tell it from a rollback, names the wait, and `keys accept-copy` ends it without a restart. Test: `finality_resumes_after_a_slow_move_from_a_node_that_has_stopped`.

## Until release 0.5.3

This is a cost of the fix of [F147](F147-moved-keys-are-own-evidence.md#keys-from-two-nodes). It is open.

Two nodes give their keys, all of the stake, to a third that starts 70 slots later. If one of the two has stopped, the third waits in `intact_evidence`, and finality halts until that node returns or the third gets `--waive-evidence`.

**Cause.** The move itself stalls the chain and leaves no intact third, so only a former node can confirm that it holds no later votes of its keys. The target cannot tell one that has stopped from one that is cut off. Without the wait, release 0.5.1 had 46 of 64 validators slashed in the second case, which `keys_from_two_nodes_await_the_one_that_is_cut_off` tests.

Expected to fail: `finality_resumes_after_a_slow_move_from_a_node_that_has_stopped`.
