# Gossipsub and multistream-select, read against their sources

## Problem

The `gossipsub` variant had been configured from its documentation and a first look at its source
([network.md](network.md#what-libp2ps-source-showed)), and later reviews left it out. It had no limit on tiny
yamux frames, and P7 must hold for it too. A model read libp2p-gossipsub 0.50.1, its codec, multistream-select 0.14
and the swarm's connection loop against our code. Sizes below are calculated from the sources, not measured.

The build has no other libp2p protocol. TCP, name resolution and connection limits are our own code, identify is
absent, and `libp2p-connection-limits` and `libp2p-allow-block-list` are compiled but never constructed. Yamux and noise
are in [live-path.md](live-path.md#what-the-libraries-really-do).

## Mismatches

The first row applies to every variant, and its code is in both releases.

| We assumed | In fact | Now |
| --- | --- | --- |
| A stream may be read after a failed write. | With lazy negotiation the protocol name is still buffered, and multistream-select asserts an empty buffer when it reads the confirmation. A peer can confirm and reset the next stream id in advance. The test panics there, which aborts a release build. | The name is flushed first, and a failure ends the request. |
| A message that a limit drops can still come from another peer. | It is in the duplicate cache by then. A peer could fill its own allowance and then suppress any message for 24 s. | The limits apply before gossipsub sees an RPC, which may hold one message. |
| The rate limit counts what a peer sends. | It counted only new messages. Duplicates, ids, subscriptions and empty RPCs were free. | All of them count. |
| Message ids have 20 bytes. | A peer's ids may have 16 KiB. IDONTWANT keeps 10,000 of them, or 160 MB for each peer and instance, also on version 1.1. IHAVE copies them into promises and into the send queue. | Longer ids drop their control message. |
| Backoffs last one slot. | A PRUNE names its own, up to an hour, and it outlives the connection. | Longer ones drop the PRUNE. |
| Ignored messages leave nothing behind. | Each id stays for 24 s in the duplicate cache, and for a fixed 120 s in the scoring's delivery records. Neither has a capacity. One peer within its rate limit could keep 1.2 million. | At most 131,072 for blocks and payloads, and as many for the rest, plus those awaiting a verdict. |
| Queued messages expire after 12 s. | The age is checked only when a message is dequeued. A peer that grants no window kept 16 payloads and 4,096 other messages without end. | A write must be flushed in 12 s too, so a queue holds about 24 s of valid messages. |
| A stream failure is reported. | The handler silently opens another and loses what it had written, subscriptions included. After five it disables itself, and its queue is never drained. | Either closes the connection. |
| Gossipsub reads its streams. | It never reads the outbound ones, nor an inbound one whose negotiation waits. One-byte frames there take about 64 times the window. | Outbound streams have a request's limits. Two inbound streams may exceed them, with 16,384 unread frames each. |
| The heartbeat wakes the task. | The poll that runs it resets the timer without registering a waker, and leaves its events queued. Only our tick kept it going on a quiet node. | Gossipsub is polled twice. |

## Assumptions that hold

| Assumption | Source |
| --- | --- |
| Only accepted messages are forwarded, announced or served. | `mcache` checks `validated` for IHAVE and IWANT. |
| A missing verdict leaks nothing. | The cache drops the message after 3 to 6 s. A later `Accept` forwards nothing, and is counted. |
| The message cache is bounded in bytes. | It holds messages that await a verdict, which we limit, and accepted ones. Any other verdict removes the body. |
| A peer gets each message once through IWANT. | `gossip_retransimission(1)` |
| 500 ids fit a control message, and 64 KiB is enough margin for a message. | They take 11,000 of 16,384 bytes. The decoder reads 8 KiB at a time. |
| The whitelist bounds a peer's subscriptions. | 71 topics. GRAFT, PRUNE and IHAVE for a topic without a mesh store nothing. |
| `Anonymous` refuses authors, sequence numbers and signatures. | It does, but not keys, which we drop. |
| No score is negative, and no peer is dialled. | All penalties have weight zero, there are no topic parameters, and `prune_peers` is 0. |
| `publish` succeeds if one peer's queue takes the message. | The other peers get `SlowPeer`. After `AllQueuesFull` the id is used up, so the retry takes the next generation. |
| Inbound negotiation is bounded. | Messages of 16 KiB, 10 s, and our limit of 65 KiB on the stream. Its assertions follow a completed flush. |

## Options

| Option | Result |
| --- | --- |
| Filter in a `DataTransform`, as before | It knows neither the sender nor control messages. It is removed, with its lock. |
| Wrap the behaviour and the handler | Chosen. The type of a control message is not exported, so its ids and backoff are read through its derived `Hash`. The tests decode real RPCs, so an upgrade that changes this fails them. |
| Turn scoring off, to lose the delivery records | Unanswered IWANTs then leak instead. |
| Drain gossipsub's queues into our own, counted in bytes | Not built. IDONTWANT could no longer remove a queued payload. |
| One mean frame length for all streams | An honest vote is shorter than the mean of 256 bytes, and a GRAFT has 10. |

## Checks and cost

With the gossipsub fixes disabled, their nine regression tests fail. The default test network and `short-partitions` each ran once
with `--dissemination gossipsub`, without a violation. The bytes on the wire are unchanged; a network with released nodes was not run.

`dissemination gossipsub 32 600` ran before and after side by side, three times, in the dev profile on a heavily loaded machine.
Each RPC now passes through the driver, which costs up to 6% of the CPU time.

| For each node | Before | After |
| --- | --- | --- |
| CPU time for a slot (ms) | 298, 364, 291 | 316, 364, 308 |
| Resident (MiB) | 21.9, 21.7, 22.3 | 21.7, 21.6, 22.3 |
| Payload p99 (ms) | 1,329, 1,558, 1,477 | 1,657, 1,329, 1,369 |

## Left as it is

- Every peer's queue has its own copy of a message, and each connection can buffer an incomplete payload of 10 MiB. The
  bound grows with the peer count and the payload size, and can exceed 256 MiB.
- With 64 identities, an attacker can fill the limit of ignored messages and stop gossip of that class. Gossipsub's
  records cannot be evicted, so the choice is between that and unbounded memory. The status exchange still repairs.
- New identities can each leave backoffs for one slot. Only the rate of handshakes bounds them.
- A peer that announces an id and withholds the message blocks requests for it for one or two heartbeats.
- With lazy negotiation, gossipsub never learns that a peer lacks the protocol. A `relay` peer stays connected until a
  write to it fails.
