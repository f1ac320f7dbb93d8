# F461: With just over half of the stake late for an upgrade, finality never returned

The late side held over half of the sync committee and under two thirds of the stake. The upgraded nodes saw its signed header, waited with `other_rules`, and stopped signing. Only their own finality ends that wait, and it needed their votes.
So the documented remedy, to upgrade the rest, left the network stalled. The simulator found it in 3 of the first 50 seeds of `late-schedule`. The same held after a withdrawn upgrade, for as long as one peer replayed its header.

| Option | Result |
| --- | --- |
| End the wait at a later header that a majority has signed under the node's own rules | Nodes that upgrade late get the same evidence from those that are later still, so too few sign |
| Let the evidence expire | A node that is late for two periods cannot verify newer headers, and would report its fork |
| Always sign while the head is withheld | Under version 1 the leak finalizes the minority's fork, which also ends the wait |
| Sign for a few epochs after the header, or in every eighth epoch | The first fails if the nodes return over hours. With the second, signers leak more slowly than the rest, so a minority's fork could finalize |
| Sign under the majority rule, unless three quarters of the seats have signed the other rules | The first fix. It left out version 1, and so the withdrawn upgrade |
| Treat the header like a restart, and let the answer refute it | A marker skips the answer, and a majority that leaves afterwards would go unnoticed for a period |
| **Sign while over half of the stake has lately signed blocks that the node holds** | Chosen |

Every earlier option tried to infer from time or from votes where the stake is. Presence shows it without a vote, so a waiting node asks for presence. A count that reaches half allows signing for four epochs, and the next count
begins at once, so votes renew it. That is the majority rule, applied by the node, and it needs neither the threshold of three quarters nor a case for each version. Reports still wait for the node's own finality.

Stake that signs presence on both sides can make a minority sign. It could do so before, by withholding its sync votes from the header.

**Tests.** `node_beside_other_rules_signs_only_while_a_majority_is_on_its_chain`, `replayed_header_of_a_withdrawn_upgrade_does_not_stop_finality`.
