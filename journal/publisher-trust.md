# What a publisher and a light client take from a node

## Problem

One honest node is promised to be enough. Independent model-run tests broke that seven times (F726, F750, F751, F752), each through a value that was believed, or an agreement that left out a node that was down. This is the whole list, model-labelled, from reading each request.

## Publisher

| Value | Treatment |
| --- | --- |
| Bid parents | Each answer is tried. A bid is valid on its branch only |
| Blocks of a branch | Checked against their roots. A branch with an unrecorded payload gets no bid |
| Announced blocks | Each is tried if it has the builder's signature, up to four for a node and slot |
| Time | The system's, or the earliest of all nodes if that is later |
| Builder index, balance | Each answer is tried. A false one gives an invalid or a cheaper bid for the same content |
| Rules | Those of the finalized header, proven, with the network file's schedule |
| Payload limit | From the rules. A lower one needs the claims of all nodes |
| Acceptance of a bid | Only logged |
| Acceptance of a payload or key, and its speed | Orders the uploads, and delays no copy beyond its last useful start. An attested miss selects the next node |
| Bootstrap, updates, history records | Proven |
| Expiry | Of the newest follower that any node has proven |
| Refusal of the trusted root | Ends the process only if all nodes refuse |
| `genesis_time` | The network file's |
| The key's earlier payloads | Proven |

A builder without `--payloads` proves nothing, so each node's payload limit still sizes the bid through that node.

While every honest node is down, a liar can relay a bid and drop its payload. It looks like an honest last node until the payload is missing, and the proposers' exclusion bounds the loss.

## Light client

| Value | Treatment |
| --- | --- |
| Bootstrap, rules, updates, records, payloads | Proven. A forgery drops the server, and any other failure moves to the next |
| Signature scheme | Proven by the bootstrap |
| Signing domain | The network file's, or each answer is tried until a majority has signed in one |
| Clock | The network file's, or proven. Under chain version 1, the most advanced server's |
| Expiry | Of the newest follower |
| 410, or a refusal of the first request | Ends the process only if all servers agree |

## Large payloads

A liar that accepts at once looks like a local node that relays over the same uplink, so no timing tells them apart. The numbers are from the machine's tests, on virtual time, with 4 MiB at 8 Mbit/s.

| Option | Result |
| --- | --- |
| Send every copy at once | Not built. Four copies on an uplink that carries one miss every reveal (F246) |
| Blame a node if another does not confirm its payload | Not built. The other can be the liar |
| Blame by finality | Not built. It takes three epochs, and proposers exclude a builder after two misses |
| Start each copy by its own node's last useful time | Behind an honest local node on a slow uplink, 4 of 6 reveals were late instead of 1 |
| The same by the slowest node's time | That case is unchanged. A liar that accepts at once costs nothing. One that takes 90% of an honest upload's time still costs every bid |
| That, and select the next node after an attested miss | Chosen. That liar costs at most three bids |

At first one miss also ended the early copies. On saturated cores, a chance miss then selected the liar: 24 of 38 won payloads were included, against 40 of 40 in a run without a miss. Early copies now end only after every node has missed with them.
