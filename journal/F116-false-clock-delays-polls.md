# F116: A spare server's false clock cut the light client to one line in 16 s

An independent test of the fix for F94 found it.

**Cause.** The liar's clock made the honest server look stale. Its own empty answer then chose the wait, by its long slots.

**Fix.** After an answer that is stale by its own server's clock, the client waits by the shortest of all clocks. A clock that makes
the head look old does so for its own server too.

**Cost.** While an honest server is really stale, another's false, short slots can raise the rate of requests to 20 rounds a second.

**Test.** `only_a_stale_server_has_its_delay_shortened_by_other_clocks` in `crates/cassowary/src/commands/light_client/following.rs`.

**Rerun** on processes: 51 lines in 100 slots, at most 2 slots apart.
