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

## The limit of a size class

Sixteen slow readers still filled their class, although the node's uplink was idle. A fixed limit cannot tell them from 16 clients that saturate the uplink.

**Fix.** A full class measures the total rate of its downloads, and raises its limit while that total grows with their number: `crates/api/src/download_limit.rs`. It evicts nobody, and no budget has changed.

**An attempt that failed** compared each download with its own earlier rate, which suits clients of mixed speeds. It held in a simulation with equal shares. On a real uplink of 50 Mbit/s, TCP's shares were not equal:
109 downloads ran at once, and 24 finished in 150 s, against 80 on 0.5.2.

**Tests.** `downloads_on_slow_links_of_their_own_raise_the_limit_of_their_class` and the next two in `crates/api/src/memory.rs`.

**Rerun** on processes, with 10 MB payloads: a fast client got one after 4 s beside 16 links of 1 Mbit/s, after 25 s beside 80, and after 20 s beside 60 of 0.25 to 2 Mbit/s, and then always. On 0.5.2, 1 of its 48 requests succeeded.
Beside 60 programs that read at mixed rates from large socket buffers, only 5 of 16 did, against 1 of 16.

**Cost.** On a saturated uplink, about 25 downloads run instead of 16, so each takes half as long again: 74 of 400 clients finished in 150 s, against 80.
Slow readers of one class can hold 18.5 MiB. The checkpoint route then has no room above about 650,000 validators.

**Open.** Others still get 503 until the limit has grown, by half every 4 s. It does not grow beyond the memory bound, below a mean rate of about 11 KiB/s, or after that mean has fallen by a third:
all that the node can measure is then the same as on a saturated uplink. `many_slow_downloads_leave_room_for_a_fast_one` is expected to fail.
