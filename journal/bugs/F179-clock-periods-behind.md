# F179: A clock that was over a period slow stopped the light client

An independent test of the clients found it. The client stayed at its trusted root, and warned of an unknown committee.

**Cause.** Only the local clock selected the periods to request.

**Fix.** The finality update's `signature_slot` selects them if it is later, also in the example page.

**Test.** `clock_that_is_periods_behind_does_not_stop_the_client` in `crates/cassowary/tests/api/light_client_faults.rs`. For the page, "follows the head with a clock that is periods behind" in `interop/light-client-page.test.ts`.

**Rerun** on processes: with a clock 8,800 slots slow, the client reached the head.
