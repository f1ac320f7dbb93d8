# F132: In a stall, a spare server's slow clock delayed the light client

An independent test of the fix of F116 found it, before any release had it. The client printed 9 optimistic lines in 183
slots, against 88.

**Cause.** Old finality makes every answer stale, so the liar's chose the wait. By its own slow clock, the head was not
old.

**Fix.** A clock that is far behind the head loses that choice to a clock near the head. A first version let any clock
take it, so a liar flooded an honest server if the local clock was slow; the test of F94 failed on that. To shorten the wait whenever any clock finds a
problem would let a fast false clock flood an honest server again (F94). A liar that keeps its long slots near the
head's number was not tested.

**Test.** `stale_server_is_polled_by_its_own_clock_whatever_another_claims`, since [F170](F170-false-slots-flood-a-server.md) replaced this fix. On processes: 84 lines in 183 slots.

**Cost.** None.
