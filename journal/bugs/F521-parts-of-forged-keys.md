# F521: Verified parts were keyed by validator index (fixed)

Found by reading. Forward sync verifies blocks in parallel, also on states whose ancestors then fail. Such a state can have other keys under the same indices, and its aggregates entered the shared cache, where
they would have stood for the real validators' signatures. Only the delay of an activation, against the length of a batch, prevented that.

**Fix.** A group of parts keeps the key list that verified it, and serves only a registry that agrees with that list. Lists share their chunks, so the comparison reads pointers, and normally one.
The registry's root as the key would have missed in every epoch with a deposit. The other shared caches are keyed by what they verified, hold no keys, or are filled only from the head's state.

**Test.** `part_counts_only_for_registries_with_the_keys_that_verified_it`.
