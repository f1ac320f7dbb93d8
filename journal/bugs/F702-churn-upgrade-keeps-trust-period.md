# F702: an upgrade of the churn limit did not shorten the trust period

The check `churn_upgrade_does_not_shorten_trust_period` found it. A joiner from a checkpoint before such an upgrade finalized a fork of validators that had withdrawn after it.

**Cause.** `check_trust` looked only at upgrades that name `withdrawal_delay_epochs`. A client also took the default delay for that of any genesis.

**Fix.** It looks at each input of the period. A client knows a state's delay only if the chain began with version 1, or if the state's `rules_id` is that of the default parameters. Otherwise it assumes the smallest delay, 8 epochs.

**Cost.** On a network with its own genesis parameters, a client's root from before an upgrade of the churn expires 8 epochs later, or with that upgrade.

**Test.** `no_parameter_shortens_the_period_of_a_later_state_and_not_that_of_an_earlier_one` tries every parameter, for nodes and clients.
