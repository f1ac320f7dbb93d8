# F313: A local node hid a publisher's slow uplink

An independent test of the clients found this remainder of [F246](F246-uploads-share-a-slow-uplink.md). With one local and three remote nodes on 8 Mbit/s, no payload of 3 MiB was included.

**Cause.** One upload in time ruled out congestion, although the local node's relay shares the uplink with the other uploads.

**Fix.** Overdue uploads count beside a finished one too, and are not retried once a node has the payload. They pause bids and select one node only if the same payload is offered again,
so a slow spare node costs nothing while payloads are included.

**Since replaced** by [uploads in turn](../builder-machine.md#uploads). Its test is `slow_uplink_behind_a_local_node_costs_one_reveal` in `crates/node/src/builder/machine/tests`.

**Rerun** on processes: after one missed reveal, all three payloads were included.
