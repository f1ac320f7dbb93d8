# F93: A stale server beside a slow one stopped the light client

An independent test of the fix for F42 found it: no line in 70 s.

**Cause.** After 10 s the client asked the next server too, and that server's stale answer cancelled the slow request, in every round.

**Fix.** Each answer is applied and printed as it arrives, and a stale one leaves the other requests running. A longer timeout for the slow
server was rejected, since a server that trickles would get it too.

**Test.** `stale_answer_does_not_cancel_a_slow_request` in `crates/cassowary/src/commands/light_client/servers.rs`.

**Rerun** on processes: 10 lines in 70 s, as with the slow server alone.
