# F219: followers with slow uplinks made validators miss payloads

An independent test of the payload fixes ran four validator nodes on 100 Mbit/s links beside four followers with uplinks of 1 Mbit/s. The builder's node had an uplink of 20 Mbit/s, and payloads had 2 MiB.
On release 0.5.0, the chain included 22 of 30, and without the slow uplinks 7 of 7. The publisher offered the others again.

## Cause

- No node claimed a capacity below that of 12.5 Mbit/s, so slow nodes got many children.
- The links' shapers let bursts of 96 KB pass. The slow nodes therefore estimated their uplinks at over 200 Mbit/s, and filled their queues.
- They were most of each node's peers, so those queues counted as overload. Each step of a repair then waited 2 to 4 s, and no parent was penalized.
- Every node requested the late stripes from the builder's node, which sent each request in full.

## Fix

Capacities follow the uplink down to 0, and prices keep rising beyond their former limit. The slack of stripes counts only the time in the peers' hosts, or a delay that all peers share.
The cancellations of [F218](F218-shards-flood-slow-downlink.md) relieve the builder's node, and a parent that delivers little is penalized.

Tests: `relays_with_slow_uplinks_do_not_delay_the_fast_nodes` and `relays_that_overestimate_their_uplinks_make_no_fast_node_miss_a_payload`. The longest delay to a fast node fell from 4.3 s to 1.7 s in the first, and from 20.5 s to 4.5 s in the second.

A first version priced a capacity of 0 as a quarter. Such a node refused the requests of earlier releases, which compute the price themselves. It now states a higher load instead, which
`slow_parent_accepts_the_price_that_an_earlier_release_derives_from_its_offer` tests.

On processes, the chain included 28 of 28 payloads in four runs, and on release 0.5.1 31 of 39 in six. Without the changes of the slack and the penalty, it included 16 of 19.

Cost: none measured. The estimate behind such a shaper is still too high. A slow node can thus fill its own uplink and get payloads late itself, until its children have left.
