# F35: `--slot` ignored the expected signature scheme

An independent test of the clients found it: `--signatures bls --slot 5` printed a record of a stand-in network.

**Cause.** A slot before the trusted root needs one record and no bootstrap, and only the bootstrap proves the scheme. That path did not
read `--network` either.

**Fix.** With `--signatures` or `--network`, that path also fetches the bootstrap, before it writes or prints anything.

**Cost.** One request of about 50 KB with those options.

**Test.** `earlier_slot_requires_the_expected_scheme` in `crates/cassowary/tests/api/light_client_faults.rs`.

**Rerun** on processes: exit code 1 and no line.
