# F116: A spare server's false clock cut the light client to one line in 16 s

An independent test of the fix for F94 found it.

**Cause.** The liar's clock made the honest server look stale. Its own empty answer then chose the wait, by its long slots.

**Fix.** After an answer that is stale by its own server's clock, the client waits by the shortest of all clocks. A clock that makes
the head look old does so for its own server too.

**Cost.** While an honest server is really stale, another's false, short slots can raise the rate of requests to 20 rounds a second.

**Test.** `stale_server_is_polled_by_its_own_clock_whatever_another_claims`, since [F170](F170-false-slots-flood-a-server.md) replaced this fix.

**Rerun** on processes: 51 lines in 100 slots, at most 2 slots apart.
