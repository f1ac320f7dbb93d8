# F91: `keys install` accepted a secret keys file that others can read

An independent test of the operator's tools found it. Every other command refuses such a key file.

**Cause.** The command did not call `check_permissions`.

**Fix.** It does.

**Test.** `another_party_joins_without_revealing_its_secret_keys` in `crates/cassowary/tests/genesis.rs`.

**Cost.** None.
