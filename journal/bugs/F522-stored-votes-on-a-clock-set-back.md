# F522: A node whose clock was set back took old votes for its answer (fixed)

Seed 1466 of `mixed-restore` found it. Under chain version 1, a node's clock lost two slots while it was down, without a reboot. It started beside 40% of the stake, received the majority's votes from
just before the partition, and reported. Its head was no older than its last one.

**Cause.** Without a nonce, the start slot came from the system clock alone, although the marker's boot clock showed the lag. Peers with the same lag forwarded the old votes late.

**Fix.** The start slot follows the boot clock for up to three slots; more would make a node wait for hours after the correction of a fast clock. If the system clock has lost half a slot, only gossiped
votes count, as after a reboot. That second rule came first, from a wrong guess about the seed: it closed the same hole for votes from peers' stores, and the seed still failed. Beyond three slots, replayed gossip remains a
[limit](../../docs/promises.md#limits) of version 1.

**Test.** `node_whose_clock_was_set_back_since_its_marker_counts_no_stored_votes`, and `…_counts_no_gossip_from_before_its_start`.
