# Repairing late stripes

## Problem

With a tenth of the nodes killed just before an unsealed reveal, 727 KiB took 694 ms on 100 virtual nodes, against a limit of 480.
A transfer had one timer, so a dead parent was noticed only when all other stripes had ended. All its descendants then asked
their peers at once, and each paid two round trips.

`simulate-network` hid part of this. It killed the same nodes in every slot, and restarted nodes are leaves. In the model below,
repeated kills gave 376 ms where a first kill gave 490. It now draws new nodes each time.

## Instrument

A throwaway model: real `Relay`s, frames on links of 100/50 Mbit/s in five regions, 400 nodes, one builder, and one first kill for
each of eight seeds. Cells are the mean p99 in ms, with the worst seed. The real core is about 12 ms slower on healthy trees.

## Options

All rows have a deadline for each stripe, from its route and the first shard of any stripe. The first row also tells the subtree
to wait 120 ms, queries 8 peers, and has a holder offer a stripe to one peer at a time.

| Change from the first row | 91 KiB | 727 KiB | Kept |
| --- | --- | --- | --- |
| None | 338 (426) | 490 (596) | |
| The subtree does not wait | 296 (413) | 477 (586), 12% more bytes | For small payloads |
| The same, and query all peers | 282 (376) | | No |
| The same, and request from a backup without a query | 255 (324) | | Yes |
| The same with two backups | 248 (321) | | No |
| One backup, a request to the root, and a timeout of 15 ms instead of 30 | 225 (245) | | The timeout, for small payloads |
| The root's peers do not wait | 330 (414) | 480 (589) | No |
| Offers are not spaced; spaced by 8 uploads instead of 3 | | 443 (582); 517 (654) | Not spaced |
| One open request to a peer instead of two | | 469 (608) | Yes |
| All that were kept | 232 | 399 (465) | |
| The same without backups | 258 | 423 (490) | |

- **Spacing offers was a wrong guess.** I expected the root's peers to overload it when its child dies. Its offers already queue
  behind its shards, and elsewhere the spacing spent turns on peers that had been served.
- A request to the root gained 4 ms beside a backup, and was dropped.
- Querying only at the second stall costs 3 to 5 ms and saves a tenth of the frames.
- Spreading stripes over more parents (4 ms instead of 1 for each stripe from one peer) changed nothing on home links: 236 against 230.

The price is duplicates in the slot of the failure: about 1.5 copies of 727 KiB and 2 of 91 KiB. The worst seeds are those in which three or
more children of the root die. Parity covers two, and each further stripe must leave the root again and find its subtree.

On the real core, `simulate-network --nodes 500 --links uniform --unsealed` gives these p99s over four slots, against limits of 255 and 480:

| Fault | 91 KiB | 727 KiB |
| --- | --- | --- |
| A tenth killed at the reveal, seeds 115; 116 | 222 | 480 |
| A fifth lying, seed 118: the first four payloads; the next four | 337 | 382 |
| A fifth silent, seed 117: the next four payloads; the first four | 210 | 486 |

The first payloads miss. Only a shard shows that a parent withholds, and the empty payloads of the warm-up test 3 stripes of 18. Probing every tree would cost
about as many frames as a payload.

## Overload

Repairs add load, and load makes stripes late.

| Case | Before | After | Change |
| --- | --- | --- | --- |
| Every host pauses for 150 ms, 727 KiB | 493 ms, 1.84 copies | 468 ms, 1.60 | At most 6 repairs at a time. With 4, kills cost 22 ms more. |
| The same | 493 ms, 1.84 | 494 ms, 1.82 | A longer timeout once the parent has sent a shard. Dropped. |
| Each hop takes 50 to 500 ms, 65 KiB sealed | 200 frames | 76 to 90 | The timeout follows the parents' lateness in the last payload. **Reverted.** |

The last one failed on 600 processes: one region stored sealed payloads 1.7 s late. A parent that repairs its stripe is late too, so the timeout fed
on its own repairs up to its limit of 1.5 s. The relay's slack, which follows round trips, has no such loop.

That region's trees had to be broken first. I did not reproduce that, and found two defects by reading. Nodes joined trees whenever their peers offered routes,
also hostile data-centre peers that verify no header and so forward nothing. And a parent that sent no frame at all escaped the penalty.
