# F130: A retired checkpoint URL kept a wiped node from its fallback

An independent test of the fix of F118 found it, before any release had it. A node whose floor equalled its
`--checkpoint` waited for a dead URL, although a peer had every block.

**Cause.** The peers' refusal was held back for any checkpoint of the operator.

**Fix.** For the node's own floor, it counts at once.

**Test.** `retired_url_does_not_keep_a_wiped_node_from_its_fallback` in `crates/cassowary/tests/operator`. On processes,
the node is current after 31 s.

**Cost.** None.
