# F249: Two slow downloads kept a large payload from other clients

An independent test of the fix for [F244](F244-slow-downloads-evict-each-other.md) found it. While two light clients at 1 Mbit/s downloaded a 10 MiB payload, which takes 84 s, a third on an unlimited link got only 503 and exited after 60 s.

**Cause.** A response held the whole payload until its client had read it. Large responses share 37 MiB, and reading the payload again needed 20 MiB.

**Fix.** An envelope above 256 KiB is never in memory as a whole. The node checks it in pieces of 64 KiB, and then reads, checks and sends each piece as the client takes it.
A download holds 128 KiB, or 320 KiB in JSON, and an open file. No budget has changed.
A first version refused 40% of the requests of 200 fast clients, so downloads now wait in a queue for that memory.

An independent test then found that 400 clients on an uplink of 50 Mbit/s evicted each other, since over 200 downloads ran at once. Each size class now has a limit, and
loses a download only if all of them have stalled: `streams_that_share_the_uplink_are_evicted_only_once_all_stall` in `crates/api/src/memory.rs`.

A third test found that each class had its own queue of 256. Four full ones exceeded the request memory: of 1,200 clients, at most 11 finished in 72 s, against 214 on 0.5.1. The classes now share that limit (`size_classes_share_one_limit_of_waiting_downloads`), and 343 finished in 70 s, at the link's rate.

**Tests.** `slow_downloads_leave_room_for_a_fast_one_and_outlast_archiving` and three more in `crates/cassowary/tests/api/downloads.rs`. They use the route, and replace an expected failure that only imitated its charges.

**Rerun** on processes: beside six slow readers, the fast one took 0.1 s. The 400 clients finished in 70 s, without an eviction.

**Cost.** The node reads a payload twice. Damage during a download closes its connection. A pruned file keeps its disk space until its downloads end.
Checkpoints and long lists of updates are still held whole.

**Open.** Sixteen slow readers still keep payloads of 4 MiB or more from others, within their size class. So do 20 for 2 MiB, and 38 for 1 MiB. Release 0.5.1 evicted readers below 64 KiB/s, and so served others in those two cases. `many_slow_downloads_leave_room_for_a_fast_one` is expected to fail.

**Two attempts failed.** The first compared each download with its own earlier rate. On a saturated uplink, 109 downloads then ran at once, and 24 finished in 150 s, against 80.
The second raised a class's limit while its total rate grew, and served a fast client after 4 to 25 s. It was undone after an independent test: the memory of that class cut the completed
downloads of an idle class from 122 to 22, and large reveals truncated 51 to 80 downloads, against at most 14.
