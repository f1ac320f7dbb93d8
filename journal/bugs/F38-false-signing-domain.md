# F38: A false genesis made the light client drop honest servers

An independent test of the clients found it. Without `--network`, one server's false `genesis_validators_root` made every other server a forger.

**Cause.** The first server's unproven signing domain judged the updates of all.

**Fix.** Until a domain is proven, each server's updates are checked with the domain that it claims itself. A server with another domain is retried,
and not called a forger. The first version never settled on one, which caused [F92](F92-headers-of-another-network.md).

**Test.** `false_signing_domain_does_not_drop_an_honest_server` in `crates/cassowary/tests/api/light_client_faults.rs`.

**Rerun** on processes: no honest server dropped, and 60 lines in 60 slots.
