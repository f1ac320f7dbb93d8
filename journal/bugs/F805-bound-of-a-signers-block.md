# F805: the checker's bound ignored that a signer publishes through all its nodes (fixed)

`scenarios/signer.toml` found it, once its three nodes were in three regions: "the links did not take effect".

**Cause.** A signer's connections take no emulated link, and it gives its block to every node. The records show the three heads within 4 ms. The checker counted the bound from the first of them alone, so these blocks beat it.

**Fix.** The bound counts from the nearest of the signer's nodes. The scenario and the check's threshold are unchanged.

**Test.** `bound_of_a_signers_block_counts_from_its_nearest_node`.
