# The real network core in the simulator

## Problem

The simulator replaced the transport and the relay with flooding and reliable streams, so no seed could find a bug in
either, and P5 was checked against a network that no node runs. The relay had a separate model with its own link costs,
no rate limit and no loss. The head loop's order of calls existed twice.

## Choices

| Question | Options | Choice and reason |
| --- | --- | --- |
| Sharing the loop | Return a list of outputs, or call a trait | `Node::run_step` calls a `Driver`. A step sends its commands before it imports a block, and reports the head before duties wait for the disk. A returned list would delay both to the step's end. |
| A full command queue | Wait inside the step, or after it | After it, so that the step is synchronous. The overflow is one step's commands. |
| Messages for some nodes only | One core for each side, or a hook | `NetworkCore::push_message` sends one ordinary relay frame to one peer. Publishing would add the batch delay, and balancing needs timing within 35 ms. |
| Link faults | On messages, or on datagrams | On datagrams, with the same rates: up to 100% loss and 5 s of jitter. Requests used to lose only an eighth of that rate. |
| A killed process | Close its connections, or not | Not: no kernel closes a QUIC connection. |
| Many nodes | One event queue, or parallel windows | Windows of 6.4 ms, the least delay between two hosts. Each node owns both of its queues, and arrivals are ordered by time, sender and count, so threads cannot change a result. |
| Copies received | Count shard frames, or link bytes | Link bytes beyond an empty slot's. That includes headers, parity and retransmissions, and did not change when the relay was replaced. |

## Cost

The guess was that datagrams would dominate a run. With 8-byte payloads, 22 runs of the first eleven families took
1.2 CPU seconds each in the dev profile on a loaded machine, with 52,000 datagrams each; the substitute had taken 0.85 s on a
quiet one. The profile stays flat: `memmove` 5%, the allocator 8%, quinn's `poll_transmit` 1.3%. So does that of the
network-only mode, where the scheduling loop is 1.8%. Nothing was tuned.

`simulate-network --nodes 6000 --slots 2` runs 14 slots. On eight AMD EPYC cores, in the dev profile, that took 859 s,
4,273 CPU seconds and 26.3 GiB. A node then received 745 KB of votes and control frames in 830 datagrams even in a slot without
a payload, so the ten slots of start and warm-up are not cheap.

## What it found

| Seed | Bug |
| --- | --- |
| `clock-restore` 21217 | A node forwarded two votes with empty bodies, and two honest peers banned it. The frames showed that. The likely cause is that batches held only ids, and a cache entry has no body before its verdict. Batches now hold the bodies. |
| `mixed-restore` 32 and 21108 | A counter of streams underflowed in quinn, which panics only with overflow checks. |
| `simulate-network` | Full link queues dropped 8 to 15 datagrams for each 100 sent: the first estimate of the uplink was far too high. |

A fixed seed used to guarantee a rare event, such as a checkpoint without its payload. Now any change to a frame's bytes
changes every run, and that test failed at the next such change. A test now keeps its seeds and runs further ones until
its events have occurred.

Not simulated: parity that is inconsistent with its data, which no node's API accepts and which needs a peer that forges shards.
