# Blocks and keys on home links

## Problem

With 4 near and 2 random providers, a block reached 120 nodes in 138 ms at the p99, against a bound of 85 and a target of 110.
The longest direct links take 72 to 132 ms, so the tail depends on finding the shortest of many links into a distant region.

Real blocks were measured too: with 300,000 validators and 5% late votes, 16 blocks had 2.3 to 3.2 KB, and 1.1 to 1.4 KB under zstd.
A proposer's 30 copies therefore take 12 ms on 50 Mbit/s, or 6 ms compressed.

## Options

`simulate-network --payload-kib 8 --bls-delays --slots 24`, 120 nodes, seed 0, one run each, with a block of 5.4 KB that compresses to
1.8. Times are p99 in ms, and differences of 3 ms are noise. Commit 3caefb1 selects the variants with `T_*` environment variables.

| Design | Block | Key | Packets that a node sends for both |
| --- | --- | --- | --- |
| Before | 138 | 111 | |
| Compressed frames, distant random providers, distant peers first | 119 | 106 | 17 |
| That, and a node that gets it from afar sends it to all near peers | 115 | 107 | 23 |
| The same without compression | 125 | 105 | 48 |
| The same with compression, in any order of peers | 118 | 97 | 23 |
| Instead, the publisher's peers send it to all their peers (chosen) | 111 | 97 | 40 |
| The same with 3 + 1 providers; with 6 + 1 | 113; 113 | 100; 97 | 37; 43 |
| Every node sends it to all its peers | 107 | 95 | 84 |

The chosen design costs the whole network about 900 copies whatever its size. At 1,000 nodes, flooding still takes 87 packets a node.
It tells a peer which node published a block, as the unsolicited copy already did.

## What remains

With the measured block size and seeds 1 and 2, whose bounds are 89 and 87 ms:

| Change by itself | Block p99 | Why it is not used |
| --- | --- | --- |
| None | 118, 115 | |
| No time to verify | 115, 112 | |
| Flooding | 114, 112 | 25 to 50 more datagrams a slot |
| The nearest peers as providers | 119, 114 | No gain |
| 12 random and 4 near dials | 116, 111 | Stripes and collectors need near peers |
| Urgent frames leave in order, not in equal shares | 117, 114 | Peers could queue requested messages before a block |
| That, and near peers first after a distant sender | 115, 113 | The same |
| That, and 12 random and 8 near dials | 113, 110 | The same, and 6 more peers |

The target of 110 ms is missed by 5 to 8 ms. The limit is the peer graph: even flooding 30 peers misses it, and the bound assumes a link
between every two nodes. A proposer could dial more distant peers before its slot, but would thereby announce its address in advance.

## Hosts that run many nodes

At 1,000 processes on loss-free links the p99 was 140 ms, against 91 on release 0.3.0. Virtual time has no CPU, and cannot show why. 240 processes on 8 cores
reproduced it: 142 and 151 ms against 116, with shortest paths of 70. The scheduler's statistics showed the cause. In a slot's first 200 ms a follower's network thread ran for 3.6 ms instead
of 1.0, on all nodes at once, and so waited 90 ms for a core instead of 14. The head thread and the API thread, which writes the event, waited too.

Each row is one run of 13 blocks, with 160 nodes on 8 cores and the dev profile. Times are in ms.

| Change by itself | p50 | p99 | Median of the blocks' p99 |
| --- | --- | --- | --- |
| None | 73 | 156 | 127 |
| The builder sends its ciphertext 250 ms later (chosen) | 68 | 114 | 101 |
| No sync votes, which bounds the gain of sending them later | 70 | 122 | 115 |
| API threads at normal priority | 72 | 132 | 123 |
| Only the publisher sends to all its peers | 70 | 137 | 116 |

The shards of a sealed payload started while the block was still spreading. A builder now waits for a 48th of the slot, unless the ciphertext needs that time.
An earlier comparison of sealed with unsealed payloads at 240 nodes had shown no difference in the p99 (142 and 149), and nearly ended this guess: there the block alone probably saturated the cores.
At those 240 nodes, the release build with the wait takes 131 ms, which is still 15 more than release 0.3.0.

## Removed

QUIC measures round trips, so the relay's pings are gone. A peer on the same host has the shortest round trip and needs no rule of
its own: the test that such peers save over a third of the packets between hosts passes without one.

## Large blocks

[F760](bugs/F760-slashing-evidence-delays-blocks.md). In equal shares of an uplink, every copy arrives with the last. From 8 KiB on, a block or attester slashing therefore goes to one peer after another, at the uplink's
measured rate and in random order. A node that has it tells its peers, which then skip it.

| `simulate-network --nodes 300 --block-bytes 250000 --bls-delays`, four slots | p50; p99 in ms | Datagrams a slot |
| --- | --- | --- |
| All copies at once | 1,091; 1,610 | 1,632 |
| In turn | 348; 803 | 1,053 |

| Not built | Why |
| --- | --- |
| Announce, and send on request | A peer that announces first and sends nothing would cost a second each time |
| Stripes | No signature covers a block's parts, so they could not be forwarded as they arrive |
| The fastest peers first | Their capacity is a claim |

A paced block never leaves faster than the estimate of the uplink, so blocks alone raise a low estimate only slowly. That was not measured. A provider that is skipped delivers nothing, and can be replaced if the slot has no payload.

## Work beside the import

Two of 18 processes with a million validators under BLS were profiled for 19 slots, on four cores of a busy machine. In a slot's first 250 ms, the head thread of a follower ran for 7 to 10 ms, and that of a validator's node for 14 to 21.
The network thread ran for 8 ms on the follower, partly for the link emulation.

| Head thread, ms | Follower | With 1/22 of the stake | Now |
| --- | --- | --- | --- |
| The proposer's signature and the RANDAO reveal | 1.8 | 1.7 | |
| The state transition and its signatures | 0.7 to 1.6 | 1.3 | |
| Fork choice adds the block | 0.2 to 1.2 | 1.0 | |
| Hashing the reveal's messages to the curve | 0.6 | 0.5 | When the seal arrives |
| Signing and pooling the votes | | About 5 | After 250 ms |
| The duty head at the start of the slot | | 2.3 | |

The last three follow the node's own import or precede the block, but other nodes of its host import at that time. So under BLS, the votes for another node's block wait for a 48th of the slot, as a ciphertext does.
With the stand-in scheme they do not: signing is nearly free there, and 13 tests of readiness that step in whole seconds would have needed other expectations. Neither change was timed by itself.

What stands in the way is the rest: about 4 ms for each node, half of it one pairing check, times the five nodes of a core, times the slowdown of the worst hosts. Freeing a shuffling takes 4 ms more in the slot of finality, and is still there.
