# K88: a node in a test of a long partition never became current

The test restarted a node in an even partition, and once that took over four slots. The restart was then not quick, and half of the stake is no evidence. That is [K25](K25-half-of-the-stake-gone.md), and no separate defect:
`restart_without_peers_needs_no_evidence_only_within_four_slots` shows both sides of the limit. The same test on processes passed with this code, with one head 0.82 slots after the heal.
