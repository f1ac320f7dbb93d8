# F708: the status named lower finality after a restore

The check `status_names_lower_stored_finality` found it: `stored_finalized` had epoch 2, after the node had reported 5.

**Cause.** The field was the store's checkpoint in every state.

**Fix.** It is null until that checkpoint is at least the floor and the fence. The fence is known with the answer, or from the clock for a node without a record.

**Cost.** A node that is far behind shows its progress only by `history.anchor_slot` and its description.

**Tests.** `restored_or_wiped_node_names_no_stored_finality_below_its_reports`, `node_that_has_not_caught_up_serves_history_but_no_head`.
