# F218: shards flood a slow downlink, and the head stops (open)

Found by an independent test of faults. With one payload of 10 MiB a slot, which is 7 Mbit/s, a follower with several peers and a downlink of 10 or 16 Mbit/s stopped following the chain. With one peer it kept up. Release 0.4.0 has the bug too.

## Cause

A stripe's timeout assumes 50 Mbit/s, so every stripe was late, and the node requested it from one peer after another. Duplicates lengthen the timeout, but they waited behind the first copies and came too late for that.
They then took the link from the next payload. Also, a sender's window applied to shards for only 3 s after heavy loss, so it sent its backlog at the uplink's rate again and again.

## An attempt that was undone

While a large payload arrived steadily but slowly, no stripe got a second source, and later payloads started with a long timeout. A path that lost most of a burst soon after an earlier overrun kept its window for 2 minutes (commits 0d4257d and c56f748).
On virtual links, the window alone helped at neither 12 nor 16 Mbit/s, and the rule for repairs alone only at 16. On emulated links, the follower with 16 Mbit/s then kept up, and the one with 10 Mbit/s still stopped.

It made [F219](F219-slow-relays-make-payloads-late.md) worse, which affects the whole chain. Beside followers with uplinks of 1 Mbit/s, 12 of 26 payloads were included, against 22 of 30 on release 0.5.0 and 25 of 28 after the attempt was undone. By the code, fast validators took their own downlinks for slow.
A further attempt has to tell a saturated downlink from slow parents, for example by whether the rate stays near the transfer's peak.

Expected to fail:

- `follower_with_several_peers_keeps_up_with_payloads_that_nearly_fill_its_downlink`, with whole nodes in the simulator. Its control with one peer passes.
- `downlink_that_carries_the_payloads_gets_each_within_a_slot` and `downlink_that_the_payloads_nearly_fill_does_not_fall_behind`, with the relay alone.
