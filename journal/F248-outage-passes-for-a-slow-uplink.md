# F248: a publisher takes a short outage for a slow uplink (open)

An independent test of [F246](F246-uploads-share-a-slow-uplink.md)'s fix cut a publisher with three nodes off for 0.75 slots, just after its block. It never revealed that payload of 300 KiB, and made no bid for the next slot.
It offered the payload again later, so nothing was lost. Release 0.5.0 revealed it late, and the chain did not include it either.

The publisher cancels its uploads if none has ended in time, whatever the cause. No fix was tried. F246's fix stays, since without it a publisher on a slow uplink never publishes.

Expected to fail: `large_payload_is_revealed_after_an_outage_of_one_slot`.
