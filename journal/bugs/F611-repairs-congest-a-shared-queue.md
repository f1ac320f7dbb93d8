# F611: Repairs prolonged the congestion that had caused them

Among 10,000 processes, two payloads of 2 MB took 7 s to be stored at the p99, and one never got a full head. No answer was wrong.

**Cause.** The 40 nodes of a host shared one packet queue, which a payload filled. Every stripe was late, so every node asked further peers. The timeout extension came a second too late, and from stale samples.

**Fix.** While the last frames of all sources have waited in a queue, timeouts grow with the payload's lag. See [shared-queues.md](../shared-queues.md).

**Test.** `slow_ciphertext_is_repaired_later_only_if_all_sources_meet_a_queue`.
