# F249: Two slow downloads kept a large payload from other clients

An independent test of the fix for [F244](F244-slow-downloads-evict-each-other.md) found it. While two light clients at 1 Mbit/s downloaded a 10 MiB payload, which takes 84 s, a third on an unlimited link got only 503 and exited after 60 s.

**Cause.** A response held the whole payload until its client had read it. Large responses share 37 MiB, and reading the payload again needed 20 MiB.

**Fix.** An envelope above 256 KiB is never in memory as a whole. The node checks it in pieces of 64 KiB, and then reads, checks and sends each piece as the client takes it.
A download holds 128 KiB, or 320 KiB in JSON, and an open file. No budget has changed.
A first version refused 40% of the requests of 200 fast clients, so downloads now wait in a queue for that memory.

**Tests.** `slow_downloads_leave_room_for_a_fast_one_and_outlast_archiving` and three more in `crates/cassowary/tests/api/downloads.rs`. They use the route, and replace an expected failure that only imitated its charges.

**Rerun** on processes: beside six slow readers, the fast one took 0.1 s.

**Cost.** The node reads a payload twice. Damage during a download closes its connection. A pruned file keeps its disk space until its downloads end.
Checkpoints and long lists of updates are still held whole.
