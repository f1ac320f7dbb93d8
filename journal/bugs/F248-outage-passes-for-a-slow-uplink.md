# F248: A publisher took a short outage for a slow uplink

An independent test of the fix for [F246](F246-uploads-share-a-slow-uplink.md) cut a publisher with three nodes off for 0.75 slots, just after its block. It never revealed that payload of 300 KiB, and made no bid for the next slot.

**Cause.** The publisher cancelled its uploads if none had ended in time, whatever the reason.

**Fix.** An upload that is refused does not count as slow. While uploads are pending, the publisher sends their nodes a small request in each twelfth of a slot. If none answers, it is an outage, and the
reveal goes on. A congested uplink can drop those requests too, so an outage explains only the first of successive slow reveals.

**Since replaced** by [uploads in turn](../builder-machine.md#uploads). No upload is cancelled any more. Its tests are `large_payload_is_revealed_after_an_outage_of_one_slot` and `hanging_upload_is_hedged_through_another_node` in `crates/cassowary/tests/api/publishing.rs`.

**Rerun** on processes: all nodes got the payload, and the publisher won the next slot. The case of F246 still missed one reveal.

**Cost.** An uplink that delays small requests by over a sixth of a slot costs two reveals. If outages hit two large reveals in succession, the second is given up, and its payload is offered again.
