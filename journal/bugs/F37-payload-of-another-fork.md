# F37: The light client took another fork's payload for a forgery

An independent test of the clients found it. After a failover to an honest node in a partition, the client dropped that node and exited.

**Cause.** It requests a payload by slot, since a root finds only recent blocks, and called every payload with another hash a forgery.

**Fix.** An envelope that names another block is retried. Only a wrong payload for the proven block drops the server.

**Test.** `payload_of_another_block_is_no_forgery` in `crates/cassowary/tests/api/light_client_faults.rs`.

**Rerun** on processes: 9 of 9 slots, and no accusation.
