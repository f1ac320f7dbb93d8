# F38: A false genesis made the light client drop honest servers

An independent test of the clients found it. Without `--network`, one server's false `genesis_validators_root` made every other server a forger.

**Cause.** The first server's unproven signing domain judged the updates of all.

**Fix.** Each server's updates are checked with the domain that it claims itself. A wrong domain can only make a signature fail, so it costs
no safety. A server whose domain differs from that of `--network` is retried, and not called a forger.

**Test.** `false_signing_domain_does_not_drop_an_honest_server` in `crates/cassowary/tests/api/light_client_faults.rs`.

**Rerun** on processes: no honest server dropped, and 60 lines in 60 slots.
