# F210: a second removal of keys hides the first (open)

An independent test of [F209](F209-split-keys-lack-confirmation.md)'s fix removed 75% of a node's keys, and more keys 80 slots later, before the first ones had started elsewhere. Their new node waited in `intact_evidence` until it got `--waive-evidence`. Release 0.5.0 resumes.

`list_latest_voters` keeps only the removed keys that voted last, so the former node confirms none of the earlier ones. Answering a query from all removed keys was not tried.
The confirmation stays, since without it a move can finalize a second chain ([F147](F147-moved-keys-are-own-evidence.md)).

Expected to fail: `former_node_confirms_a_removal_after_a_later_one`.
