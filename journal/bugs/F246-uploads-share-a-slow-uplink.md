# F246: A builder with several nodes and a slow uplink never published a large payload

An independent test of faults found it. At 20 Mbit/s, 10 MiB payloads were included with one `--api`, and never with three.

**Cause.** The builder uploads to all nodes at once, so each copy misses the slot and the request's timeout of 10 s.

**Fix.** If no upload of a payload of 256 KiB or more has ended after 5/12 of a slot, a publisher gives later payloads of half that size or more only to the node that
reports the block, which relays them. It also ends the slow reveal's retries, and bids for no slot until its uploads have drained. One node could suppress a payload,
so a payload that wins again goes to all nodes.

**What failed.** Cancelling all uploads but one freed nothing, since a cancelled request still sends its body. Without the pause, the next payload was late too.

**Since replaced** by [uploads in turn](../builder-machine.md#uploads). Its test is `uplink_that_carries_one_copy_in_time_misses_no_reveal` in `crates/node/src/builder/machine/tests`.

**Rerun** on processes, with three and with four nodes: after one missed reveal, all three payloads were included.

**Cost.** That miss and the pause recur after each start, and after each payload that is not included. A builder of generated payloads has no such signal, and always uploads to all nodes.
