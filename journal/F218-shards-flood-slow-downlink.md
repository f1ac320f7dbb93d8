# F218: shards flood a slow downlink, and the head stops

Found by an independent test of faults. With one payload of 10 MiB a slot, which is 7 Mbit/s, a follower with several peers and a downlink of 10 or 16 Mbit/s stopped following the chain. With one peer it kept up. Release 0.4.0 has the bug too.

## Cause

A stripe's timeout assumes 50 Mbit/s, so every stripe was late, and the node requested it from one peer after another. Duplicates lengthen the timeout, but they waited behind the first copies and came too late for that.
They then took the link from the next payload. Also, a sender's window applied to shards for only 3 s after heavy loss, so it sent its backlog at the uplink's rate again and again.

## Fix

While a large payload arrives steadily but slowly, no stripe gets a second source. A path that loses most of a burst soon after an earlier overrun keeps its window for 2 minutes.
On virtual links, the window alone helped at neither 12 nor 16 Mbit/s, and the rule for repairs alone only at 16.
At 10 Mbit/s, the 6 to 12 stripes that were requested in each payload's first 200 ms were still too many, so later payloads start with a long timeout.

Tests: `downlink_that_the_payloads_nearly_fill_does_not_fall_behind` and `downlink_that_carries_the_payloads_gets_each_within_a_slot` in `crates/network/tests/virtual_links/gossip.rs`.
On the rerun with emulated links, the follower with 16 Mbit/s had each slot's block as its head. **The one with 10 Mbit/s still stopped** after two slots. The status exchange also fetches a late payload, which is the suspected cause.

Two tests are expected to fail:

- `follower_with_several_peers_keeps_up_with_payloads_that_nearly_fill_its_downlink` runs whole nodes in the simulator. With six peers, heads differed for over two slots in 4 of 4 seeds, and with one peer in none.
- `downlink_that_the_payloads_nearly_fill_does_not_fall_behind_peers_on_home_links` runs the relay alone. If half of the peers have home links, it fell 6 of 10 payloads behind in 1 of 4 seeds. It kept up if all were in data centres.

Cost: if slow parents and not the downlink are the cause, a large payload's repair starts later.
