# K23: a timely payload can miss the committee's deadline

Two of the project's own runs had shown it: one with 24 nodes on each core, and the first 10 MiB payload of a new network on an early build.

| Run, with incompressible payloads of 10 MiB on the reference links | Result |
| --- | --- |
| `simulate-network --nodes 40 --slots 1 --warm-up-slots 0`, sealed | Every node has a full head 0.2 s after the reveal |
| The same, unsealed | After 2.1 s; bandwidth allows 1.8 |
| `largest-payloads` with 16 nodes and 4 slots, on 12 shared cores | All four payloads, the network's first among them, are voted present. The last full head takes 0.8 s. |
| The same with 40 nodes and 3 slots, while the machine's load was about 100 | One of three is voted present. Every sampled node stores its payload, the last after 9 s. |

The first payload is no longer special, since nodes measure their uplinks at the start. What remains showed only on hosts without the CPU time for their nodes.

It breaks no promise. A payload must reach every node, and did in each run. One that is late is voted missing by design, and the head is then empty on all nodes.
Nothing was changed. [F22](F22-partial-write-blocks-stream.md), [F24](F24-lossy-peers-lower-uplink-rate.md) and [K74](K74-commands-starve-the-socket.md) were other ways to delay a payload.
