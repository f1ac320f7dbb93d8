# F53: A restored node exited on a retired checkpoint URL

An independent test of the operator's tools found it. A restored node whose config still had a dead `--checkpoint-url`
exited, although its peers had the chain.

**Cause.** When peers refused the finality floor, the node fell back to the operator's older checkpoint and asked the
URL for it. That error bypassed the further fallbacks.

**Fix.** A node that has finality beyond the operator's checkpoint never asks the URL. A `--checkpoint-file` that holds
the floor's state is used, and verified against the floor.

**Test.** `wiped_node_reports_its_validators_and_takes_its_floor_from_the_file` in `crates/cassowary/tests/operator`. On
processes, the restored node is current after 63 s.

**Cost.** None.
