# F256: Verified ranges shrank at the end of a long stall

An independent test of the history found it. A node with `--history-slots 0` rejoined during a stall. When finality returned over 8,192 slots later, its verified slots 256 to 510 got 503 until a peer sent a chunk. 0.5.0 does the same, and 0.4.0 does not.

**Cause.** The branch of a chunk needs the roots of all others in its period. The node had only the end of the rejoin's chunk, and no single anchor had all of its block roots.

**Fix.** The previous anchor gives the roots before the first stored block. The result passes the chunk's verifier like any other.

**Test.** `stall_of_over_a_period_after_a_rejoin_keeps_verified_slots`.

**Rerun** on processes: slots 256 to 510 stay verified, also after a restart without peers.

**Cost.** 256 reads of stored blocks, once after such a stall.
