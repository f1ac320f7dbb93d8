# F104: with fsyncs of half a slot, a synced node never reports the others' head

An independent test of the first fix of [K6](K6-head-reported-before-fsync.md) found it. That fix reported a block only after an fsync of its own, and the payload's fsync waited behind it. At 500 ms in slots of 1 s, the node reported each head when the others
had left it. Release 0.4.0 tolerates 900 ms.

| Option | Why not |
| --- | --- |
| Run both fsyncs side by side | A slow fsync would still delay every head, which the node promises that it does not. |
| Hold a head for a bounded time only | A reported block would be durable only usually, so K6 would need its other fix too. |

The hold is undone, and K6 is fixed at the start instead, where it costs one slot of a whole network's restart and nothing in a running one.

Test: `a_block_is_reported_at_once_and_its_payload_after_one_fsync`.
In the rerun, heads differed for at most 0.5 slots at 500 ms, and 0.7 at 700 ms.
