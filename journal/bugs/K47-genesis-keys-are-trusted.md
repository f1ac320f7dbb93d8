# K47: a node does not check the keys of its genesis state

Reading the code found it: a node verifies no proof of possession and no key's subgroup, so it accepts a crafted genesis with invalid or cancelling keys.

It breaks no promise. The genesis is the root of trust, which `network.toml` pins by its hash, and no key is added later. Whoever can craft it can as well give itself all of the stake, which no check could detect. The case that matters is
one party among several, and that is covered as promised: `genesis` refuses an invalid, repeated or unproven key, and `keys install` repeats the checks for every key, so a party need not trust the coordinator.

A node could not repeat them, since the state has no proofs of possession.
