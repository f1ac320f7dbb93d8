# F249: Two slow downloads kept a large payload from other clients

An independent test of the fix for [F244](F244-slow-downloads-evict-each-other.md) found it. While two light clients at 1 Mbit/s downloaded a 10 MiB payload, which takes 84 s, a third on an unlimited link got only 503 and exited after 60 s.

**Cause.** A response held the whole payload until its client had read it. Large responses share 37 MiB, and reading the payload again needed 20 MiB.

**Fix.** An envelope above 256 KiB is never in memory as a whole. The node checks it in pieces of 64 KiB, and then reads, checks and sends each piece as the client takes it.
A download holds 128 KiB, or 320 KiB in JSON, and an open file. No budget has changed.
A first version refused 40% of the requests of 200 fast clients, so downloads now wait in a queue for that memory.

An independent test then found that 400 clients on an uplink of 50 Mbit/s evicted each other, since over 200 downloads ran at once. Each size class now has a limit, and
loses a download only if all of them have stalled: `streams_that_share_the_uplink_are_evicted_only_once_all_stall` in `crates/api/src/memory.rs`.

A third test found that each class had its own queue of 256. Four full ones exceeded the request memory: of 1,200 clients, at most 11 finished in 72 s, against 214 on 0.5.1. The classes now share that limit (`size_classes_share_one_limit_of_waiting_downloads`), and 343 finished in 70 s, at the link's rate.

**Tests.** `slow_downloads_do_not_block_a_fast_one_and_outlast_archiving` and three more in `crates/cassowary/tests/api/downloads.rs`. They use the route, and replace an expected failure that only imitated its charges.

**Rerun** on processes: beside six slow readers, the fast one took 0.1 s. The 400 clients finished in 70 s, without an eviction.

**Its rest.** Sixteen slow readers still filled a size class. Two attempts to raise a class's limit by its rate failed: each download held 176 KiB, which other classes and reveals then lacked.

## Final design

It replaces the size classes and their tests, which the paragraphs above, F381 and F382 name.

1. **A waiting download holds no piece.** A read task writes what the socket takes, and the next one reads the interrupted piece again. The size classes, their queues and their eviction rules are gone.
   512 downloads run at once, and client addresses share them like event streams.
2. **That alone was worse on a full uplink** (middle column). With less than one packet of queue for each flow, TCP starved most flows until the write timeout.
   The limit of 16 had been congestion control as much as a limit of memory.
3. **Only congested downloads count towards 16**: new ones, and those below 100 KB/s that retransmit over 3% (`TCP_INFO`). A slow reader loses nothing, and a link of 1 Mbit/s is fast enough.

Three network namespaces, BBR, a router with 50 ms of queue; one run each, of dev builds beside the release build of before. A client repeats a download after a 503, or after 10 s without a byte (*cut*).

| Clients | Before | Step 1 | Steps 1 and 3 |
| --- | --- | --- | --- |
| 400 of 1 MB, 50 Mbit/s: last done; cut | 71 s; 21 | 47 done in 90 s | 67 s; 0 |
| 128 of 3 MB, 50 Mbit/s | 65 s; 0 | 66 s; 20 | 65 s; 1 |
| 128 of 1 MB, 15 Mbit/s | 76 done in 90 s | 57 done in 90 s | 73 s; 4 |
| 64 of 2 MB, 15 Mbit/s | 76 s; 10 | 77 s; 30 | 72 s; 1 |
| 10 MB beside 200 readers of 1 Mbit/s; 0.34 s alone | None in 15 s | Not run here | 0.34 s |
| 10 MB beside 64 links of 1 Mbit/s | None in 15 s | Not run | 1.1 s |

**Tests.** `many_slow_downloads_do_not_block_a_fast_one`, `connection_serves_further_requests_after_a_download` and `only_slow_downloads_that_lose_packets_keep_others_from_starting`.

**Limits.** Sixteen clients whose own links are both below 0.8 Mbit/s and lossy look like a full uplink. Checkpoints, long lists of updates and envelopes that were fetched on demand are still held whole.
The node reads a payload at least twice. Damage during a download closes its connection, and a pruned file keeps its disk space until its downloads end.
