# F218: shards flooded a slow downlink, and the head stopped

Found by an independent test of faults. With one payload of 10 MiB a slot, which is 7 Mbit/s, a follower with several peers and a downlink of 10 or 16 Mbit/s stopped following the chain. With one peer it kept up. Release 0.4.0 has the bug too.

## Cause

A stripe's timeout assumes 50 Mbit/s, so every stripe was late, and the node requested it from one peer after another. No request could be withdrawn, and the copies took the link from the next payload.
The status exchange fetched a further copy. Once the node was behind, its parents still pushed shards whose header it could not verify.

## An attempt that was undone

While a payload arrived steadily but slowly, no stripe got a second source (commits 0d4257d and c56f748). Fast nodes with slow parents then took their own downlinks for slow, which made [F219](F219-slow-relays-make-payloads-late.md) worse.

## Fix

The node does not try to tell whose link is slow. Further sources are [cheap](../../docs/payloads.md#repair) instead:

- A new frame cancels the shards that have arrived, and the push of a payload without a valid header. The sender drops them from its queue, also after it has forgotten the payload.
- Requested shards leave in random order and within the congestion window. In the publisher's order, a parent and a backup ran in step, and 30% of the shards still arrived twice.
- The window applies to pushed shards for as long as they have a backlog.
- A fetch ends when the shards have yielded its payload.
- A key waits up to 32 slots for its ciphertext. At 3 Mbit/s, a complete ciphertext had been dropped as too old, and the payload was fetched again.

Tests: `follower_with_several_peers_keeps_up_with_payloads_that_nearly_fill_its_downlink` in the simulator, those of downlinks in `crates/network/tests/virtual_links/payloads.rs`, and `key_waits_for_a_ciphertext_on_a_slow_downlink`.

| Rerun on processes | Before | With the fix |
| --- | --- | --- |
| A payload in each slot, 10 Mbit/s, 5 peers | The head stays at slot 1 | A full head in 10 of 10 slots; 122 MB received for 105 MB |
| One payload, 5 Mbit/s, 7 peers | The head stays until slot 9 | Current in slot 2 |
| One payload, 3 Mbit/s, 7 peers | Still at slot 1 in slot 8 | Current in slot 5; the link allows slot 3 |

Cost: up to 25 small frames a second for each source of a repaired payload. Peers of earlier releases ignore them, so a slow node gains only as far as its peers are upgraded.
On virtual reference links, the last of 36 nodes had a payload of 2 MiB after 0.52 s in the mean, against 0.51 s.

QUIC still retransmits lost shards outside the window. At 3 Mbit/s and a round trip under 1 ms, the peers sent 1.1 GB for that one payload, against 2.3 GB before.
