# F743: a fenced node expired beside its network

The check `fenced_node_expires_beside_the_network` found it. A node that had followed a stalled network for longer than the trust period refused its next start.

**Cause.** `trust.json` recorded the clock's epoch while the node reported. It thus missed a fenced node, and renewed one that was cut off.

**Fix.** It records the epoch of [the majority's votes](../evidence-age.md), in any state of the node.

**Cost.** A node reads that epoch once in each slot, and writes it about once an epoch while finality stalls.

**Tests.** `votes_of_a_bare_majority_renew_the_trust_of_a_node_that_does_not_report`, and `old_genesis_needs_consent_once_although_finality_stalls` on a process.
