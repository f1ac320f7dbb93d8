# F45: The optimistic update's event went back

An independent test of the API found it. After a heal, `light_client_optimistic_update` named an earlier slot than the
event before.

**Cause.** The event was sent for any different update, and the new head's can be older.

**Fix.** The API sends it only for a later attested slot than any that it has sent.

**Test.** `optimistic_update_of_an_older_branch_is_no_event` in `crates/cassowary/tests/api`. On processes, the slots of
61 events never decreased.

**Cost.** None.
