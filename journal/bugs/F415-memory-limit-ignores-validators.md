# F415: a million validators exceeded the documented memory limit

**Cause.** The node's budget grew with the registry, but the documents, the alert and `devnet`'s checker each had a fixed 256 MiB.

**Fix.** `compute_memory_limit` is the one formula. The node derives its budget from it and exports it as `cassowary_memory_limit_bytes`, which the alert compares with.
The checker applies it to the scenario's validators, or to the activated ones of the run's ledger. [large-registry.md](../large-registry.md) lowers the use itself.

**Tests.** `default_memory_limit_follows_the_validator_count` in `checker/tests`, and `interop/test_prometheus.py`.
