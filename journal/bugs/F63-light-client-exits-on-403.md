# F63: One 403 ended a running light client

An independent test of the clients found it, with a proxy that answered 403 for a second.

**Cause.** `Servers::fetch` gave up after a round without a transient error.

**Fix.** Once any server has answered, every error but a forgery is retried. Before that, a refusal by all servers points to a wrong URL,
password or root, and still ends the command at once.

**Test.** `refusal_is_retried_unless_no_server_has_answered` in `crates/cassowary/tests/api/light_client_faults.rs`.

**Rerun** on processes: the client went on after the proxy had recovered.
