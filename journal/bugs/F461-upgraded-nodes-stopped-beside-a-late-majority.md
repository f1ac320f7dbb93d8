# F461: With just over half of the stake late for an upgrade, finality never returned

The late side held over half of the sync committee and under two thirds of the stake. The upgraded nodes saw its signed header, waited with `other_rules`, and stopped signing. Only their own finality ends that wait, and it needed their votes. So the documented remedy, to upgrade the rest, left the network stalled. The simulator found it in 3 of the first 50 seeds of `late-schedule`, once two hosts could be late.

| Option | Result |
| --- | --- |
| End the wait at a later header that a majority has signed under the node's own rules | Nodes that upgrade late get the same evidence from those that are later still, so too few sign |
| Let the evidence expire | A node that is late for two periods cannot verify newer headers, and would report its fork |
| Always sign while the head is withheld | Under version 1 the leak finalizes the minority's fork, which also ends the wait |
| **Sign under the majority rule, unless three quarters of the seats have signed the other rules** | Chosen |

Under the majority rule a minority's branch neither leaks nor justifies, so its votes are harmless. With three quarters of the seats the other side can almost surely finalize, and the node stops as before.

**Limit.** A node under version 1 never signs in this wait. If an upgrade to version 2 that reached over half of the seats is withdrawn, those nodes need a restart too, and a peer that replays the header stops them again until finality has passed it (`known_issues::replayed_header_of_a_withdrawn_upgrade_stops_finality`).
Signing for a few epochs after the header fails if the nodes return over hours. Signing in every eighth epoch lets the signers leak more slowly than the rest, so a minority's fork could in the end finalize.

**Test.** `node_under_the_majority_rule_signs_until_other_rules_can_finalize`.
