# F201: two nodes that exchange keys wait for each other

An independent test of the operator's tools moved 37.5% of the stake from one node to the other, and as much back. Both stayed in `intact_evidence` with all stake connected.

Each needed a current peer. Each now needs [the former node of its keys](F147-moved-keys-are-own-evidence.md), which may be waiting itself.

A start with `--waive-evidence` ended the wait, but the next start without it waited again, because only a recovery stored that the keys had regained their source. A waived start now stores that too.

Tests: `finality_resumes_after_two_nodes_exchange_most_or_all_of_their_keys`, `moved_keys_need_the_waiver_for_one_start_only`. On processes, finality resumed after an exchange of 24 and of all 32 keys of each node.
