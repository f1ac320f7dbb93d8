# F24: lossy peers throttle a node for all its peers

An independent test of the transport connected 24 peers without keys that acknowledged only small packets. The node paced itself
at 32 kB/s, and its honest peers lacked the payloads.

## Cause

A burst that lost over 70% of its bytes on six connections counted as an overflow of the node's own link, and the few acknowledged bytes
became its capacity. Peers that only delay packets could likewise lower the rate whenever no other peer had a packet in the burst.

## Fix

A link of a given rate must delay the packets behind a burst, whether it drops some or not. The node computes that delay from the
bytes that it has *sent*. If any one peer got a packet with under half of it, the burst lowers nothing. After a burst that suggests under 70% of the
peak, and while the rate is unknown, the node pings all peers during its next burst. That burst counts only if it did.

Tests: `lossy_or_slow_majority_of_peers_does_not_throttle_the_others` in `crates/network/tests/virtual_links/uplink.rs`. Without the fix its 50 Mbit/s link read as 0.26.
The unit test `delays_of_a_busy_host_do_not_lower_the_rate_without_end` now has a survey and delays that fit its bound, and the same limits.

In the rerun, the median estimate was 239 MB/s, and heads differed for at most 0.4 slots.

## Cost and what remains

- A survey is one ping to each peer for each doubling of a burst.
- A peer that understates its delay can keep the estimate from falling. Bursts then overflow the link, and the congestion windows take over.
- While lossy peers take most of each burst, a node that has not yet measured its link stays without an estimate.
- Peers that delay packets can still lower the rate to 35% of its peak between surveys.
