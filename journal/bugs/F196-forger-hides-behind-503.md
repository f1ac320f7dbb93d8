# F196: The light client kept a forger that refused its period update

An independent test of the fix for [F242](F242-forked-server-dropped-as-forger.md) found it. A server sent an invalid signature, and answered the request for its period's update with 503.
The client accepted nothing, but kept asking that server. Release 0.5.0 dropped it.

**Cause.** Only that request could tell a forgery from a long fork, so its failure excused any signature.

**Fix.** The branch of a finality update has the hash of its state's two committees, so it shows the server's claim too. An invalid signature of an update that claims the client's
committee is a forgery at once. Any other is one if the server makes that claim both before and after it, or repeats it after the claim.

**Tests.** `forger_that_refuses_its_period_update_is_dropped` and `signature_of_a_fork_with_its_own_committee_is_no_forgery` in `crates/cassowary/tests/api/light_client_faults.rs`.

**Rerun** on processes: the client exited with code 1 after one forgery.

**Cost.** Up to three more requests after an invalid signature. A server that refuses the period's update, and whose finality update is over a period old, is still kept.
It sends what a busy honest node of a long fork sends, and the client accepts nothing from it.
