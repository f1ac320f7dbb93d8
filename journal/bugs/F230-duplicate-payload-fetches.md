# F230: a heal downloads large payloads from several peers at once

An independent fault test found it. A node behind a limited downlink missed payloads of 10 MiB in a partition, and took over two slots to heal. With one peer it healed in time.

**Cause.** The scheduler saw only complete responses. A fetch was overdue after 1 to 4 s whether or not its bytes were arriving, so each further peer repeated it on the same downlink. With 8 fetches in flight, each new one discarded a partial download.

**Fix.** The transport reports each 64 KiB of a live response (`NetworkEvent::ResponseProgress`; no wire format changes). A fixed minimum rate would let a slow hostile peer hold a fast node, so each peer still gets its duplicate as early as before, and that fetch tests the downlink. If it adds little throughput, it is cancelled, and its peer repeats no original that makes progress while that throughput lasts. Such originals are not cancelled for capacity. `docs/protocol.md` has the rules.

**What failed.**

- Comparing the rates of the two fetches: 2.6 to 3.1 slots in the first case below. Connections share a real link very unequally.
- Total throughput, with originals still cancelled for capacity: 2.03 and 2.95 slots.
- Counting long duplicates as throughput: in the model, four hostile peers at 500 KB/s raised a sync from 20 s to 44 s.

**Tests.** `sync/tests/large_payloads.rs` and `only_the_live_channel_gets_the_progress_of_a_response`. Without progress reports, the model with equal shares receives 2.3, 3.3 and 6.3 times the needed bytes; the test's limit is 1.25. With 12 trickling peers, the honest fetch was cancelled repeatedly and one payload took 316 s; the limit is 48 s.

**Rerun**, on processes with 12 s slots. That build also had the new congestion control for shards.

| Link, Mbit/s | Payloads | Peers | Before | After |
| --- | --- | --- | --- | --- |
| 50/25 | 9 (94 MB) | 16 | 2.46 and 2.25 slots, 178 and 164 MB | 1.52, 1.54 and 1.60 slots, 109 MB |
| 25/5 | 4 (42 MB) | 12 | 3.09 slots, 113 MB | 1.47 slots, 50 MB |

**Cost.** Each peer still sends a duplicate for about a second. Hostile peers that fill two thirds of the downlink with false responses count as saturation until those fail or stall. In the model at 3 MB/s, some such cases take up to 10 s longer than before; the test allows twice the earlier time.

**Not solved.** One payload of 10 MiB by gossip, at 5 Mbit/s with 7 peers, now reaches the head in slot 5 with 29 MB received. Before, it took until slot 9 and 67 MB; with one peer it takes until slot 2. The remaining delay was not traced, and has no test.
