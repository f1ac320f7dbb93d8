# F731: The wallet paid a fee that was not the network's

**Found by** an independent model-run test, `wallet_ignores_genesis_fee_after_upgrade`. Another, `lying_node_sets_wallet_fee_after_upgrade`, made it pay 998 of 1,000 increments.

**Cause.** The wallet compared the head's rules with the finalized summary, and used the built-in defaults when an upgrade lay between them. A summary of version 1 is all zero, so it matched any parameters.

**Fix.** The wallet proves the finalized state's rules once, takes those of version 1 from the binary, and applies its own schedule.

**Cost.** None.

**Test.** `fee_is_the_genesis_parameter_before_an_upgrade_is_finalized`, `node_cannot_set_the_fee_through_rules_of_version_1`.
