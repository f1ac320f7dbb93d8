# K33: an outage of the whole network counts as a leak

The project's own journal listed it. After about 4,190 epochs without a block, every validator has lost half of its balance, and the poorest are ejected until the richest reaches the threshold.

It breaks no promise. The promise is that an outage cannot end the chain, and it holds: [network-outage.md](../network-outage.md) has the tests with 4,190, 6,000 and 30,000 epochs, after which finality resumes. Balances are not promised, and
only weigh votes. [chain.md](../../docs/chain.md) states the rule. Skipping the leak in empty epochs would change the state after every earlier outage, so stored histories would no longer replay.
