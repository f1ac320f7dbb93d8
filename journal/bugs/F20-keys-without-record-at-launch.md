# F20: keys without a signing record never start a new network

An independent test of the operator's tools restored each node of a new network from `validator_keys.json` alone. No block was ever proposed.

A node without a record and without a block signed no presence, since it may have lost everything. At a launch no node has a block, so none had evidence. Such keys now sign presence, marked as restored, in a network's
first two epochs. If the process started before genesis, they sign as soon as the node has its evidence. They do not sign without it, since a [slow clock](K9-clock-before-genesis.md) looks the same.

Test: `new_network_starts_from_keys_without_records`. In the rerun the chain had a block in slot 3. Cost: slots 1 and 2 stay empty, and over a third of the stake needs its records or all of it must be online.
