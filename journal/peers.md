# One record for each peer

## Problem

Release 0.3.0 kept a peer's state in five tables: connections, addresses, lost peers, cooldowns and bans. Its defects followed from that.

- The score lived in the connection, so a redial reset -90 to 0.
- A claim (`is_reconnecting`) exempted a newcomer from eviction, so new identities evicted peers with the top score.
- Nothing was stored. After restarts during a partition, 5 of 20 heals took over two slots, up to 5.6.
- A boot node was one identity at the first address of its name. A name that listed the node itself, moved, or had both families left nodes without peers.

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| What a claim gets | Nothing: a full holder would never serve a joiner. Eviction of equal scores only: a holder's table is full of high scores during a mass join. | A trial in slots beyond the table. It costs up to 64 more connections at the default size. |
| Restarts | A separate dial schedule for stored peers | Stored peers begin as lost peers. 24 heals after restarts, half on TCP and half on QUIC, took 0.1 to 0.4 slots. |
| Dead or partitioned peers, which look alike | Exponential backoff, which delays the heal of a long partition. Three dials a slot each, as before: 24 a slot for ever. | A shared budget: 11.3 dials a slot in the model. |
| The table's quota | A fixed quota for each host: a test network has all its nodes on one. Equal weight for each source: an inbound peer would weigh as much as a boot node's whole reply. | The largest source shrinks when the table is full, and samples prefer distinct hosts. Only hints have a fixed quota. |
| Liveness | Two ping intervals, a mode that switches between them, and a timeout beside the transport's | One ping after two idle slots; the transport times out. |
| The relay's penalties and backoffs | Leaving them with the connection, so that a redial cleared them. Folding them into the score: a failed parent is often not at fault, and would be evicted. | The record holds them between connections. |
| Peers on the same host | Three dials by IP address, which only test networks use | They are near peers. The effect on dense hosts is not measured. |

## Near and random peers

`examples/bootstrap_model.rs` runs the managers on virtual time with the five regions' delays, one seed a row. "Flood" is the p99 of the shortest
paths over the resulting graph at 3 ms a hop, which no relay can beat. Each row changes one thing from the first. Counts are for 6,000 nodes after one slot.

| Variant | Median peers | Near: least, median | Dials a node | Flood at 120; 6,000 nodes, ms |
| --- | --- | --- | --- | --- |
| 8 random and 8 near (chosen) | 22 | 3, 14 | 16.4 | 109; 124 |
| No near dials | 27 | 0, 8 | 21.4 | 105; 125, with a maximum of 170 instead of 139 |
| Probes only, without the `is_near` hints | 20 | 1, 12 | 27.1 | 109; 124 |
| 8 near dials at once instead of 2 | 23 | 0, 14 | 17.4 | 109; 123 |
| No slots kept free for near peers | 31 | 7, 14 | 25.3 | 106; 120 |
| 12 random and 4 near | 23 | 4, 11 | 18.0 | 106; 122 |
| 16 random and 8 near | 37 | 8, 18 | 32.5 | 104; 117 |
| Starts spread over 60 s | 29 | 8, 19 | 24.1 | 112 (over 30 s); 121 |
| Half of the nodes firewalled | 17 | 0, 12 | 34.6 | not run; 125 |
| A full mesh | | | | 95; not run |

In the first row every node has 8 near peers in the second slot, and later slots have 0.00 dials a node. With firewalled nodes, every node has 16 peers
by slot 8, and at least one has no near peer after 32 slots. The whole model takes about 0.4 ms of CPU time for a node and slot.

The guess that near peers shorten the p99 was wrong: it is set by the far links, and near peers only cut the worst case and the number of peers.
With the relay (`simulate-network --nodes 120 --links home --slots 8`, seeds 1 to 4, two payload sizes each), a block's p99 was 130 to 138 ms and once 164
for 8 and 8, and 130 to 139 ms for 12 and 4. That is too little to give up near parents for the stripes. The relay's choice of providers loses more, about 25 ms.

After an even partition of 6,000 nodes for 16 slots, 4,101 have a peer on the other side one second after the heal, and 5,998 after four. The heal makes 6.4 connections a node.

## What failed

- Trials did not count as occupied slots, so tables filled beyond their size and evicted when the trials ended: 650 dials in four slots among 1,000 nodes.
- Ranking every repaired link above other links let identities that connect, close and return displace honest peers with the same score. Ranking by age alone
  lost 4 of 137 links across a healed partition. A repaired link now counts only if it is at least a slot old.
- Every heal added links. After seven partitions, 128 nodes with a target of 8 and room for 24 had 20 peers each, even with surplus random peers closed: a redial of a
  peer that had dialled first belonged to neither side. Closing whenever a node had twice its target caused churn at every start, so both conditions are required.
- An IPv6 connection died when its NAT lost the mapping. The transport refused that migration, and quinn replaces the congestion controller in it. The transport now
  takes the new controller, so only a change of the IP address costs a timeout and a redial.
- A starting network closed up to five surplus links, because the dials that fill a new node's table counted as its own. They now count only once they have been repaired.
