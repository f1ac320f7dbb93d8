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

## Removed

QUIC measures round trips, so the relay's pings are gone. A peer on the same host has the shortest round trip and needs no rule of
its own: the test that such peers save over a third of the packets between hosts passes without one.
