# F64: Light clients with one `--state` file failed

An independent test of the clients found it.

**Cause.** All wrote the same `.tmp` file, so one client's rename removed another's.

**Fix.** Each write has a temporary file of its own, and the last rename wins. Every version of the file holds a proven root with the trusted
root that it came from, so no lock is needed. The directory is now synced too.

**Test.** `concurrent_clients_share_a_state_file` in `crates/cassowary/tests/api/light_client_faults.rs`.

**Rerun** on processes: 0 of 16 clients failed.
