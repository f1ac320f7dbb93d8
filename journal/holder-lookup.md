# Finding the holders of a segment, and copies against erasure coding

## Problem

Among 10,000 nodes a segment has about 200 holders, and a node's 25 peers include one in about 40% of the reads. Identities are free, so a third of them
may claim every segment: then 94% of a segment's claimants are hostile. A read has 2 s, and 10 s after half of the nodes have vanished.

## The model

`share_model` runs the real `Share`, `ShareRecord`, `PeerManager`, `Holders` and `SearchPlanner` of 10,000 nodes on virtual time, with the five regions' round trips.
Half of the nodes have stake, by rank to the power −0.8, and a sixth advertise an address that no dial reaches. Each hostile identity has its own host.

It models what that size cannot run. There is no chain, disk or QUIC. A read moves 161 KB in three round trips plus its time on the slower link, on otherwise idle links, and hedges
as the fetcher does. A segment of a share arrives in 250 ms, so `fetch_s` measures the search and not the 41 MB. Each row is one seed, and reads every segment once from a node that lacks it.

| Case | Segments | Least copies | Lost or unread | Read in ms: median, p99, most | Dials a read |
| --- | --- | --- | --- | --- | --- |
| Undisturbed | 4,219 | 144 | 0 | 125, 750, 1,000 | 2.5 |
| Three regions with 55% of the nodes vanish | 4,219 | 54 | 0 | 125, 900, 2,150 | 1.5 |
| A third claim all segments | 4,219 | 94 | 0 | 625, 1,650, 2,575 | 5.6 |
| Both | 4,219 | 36 | 0 | 625, 2,175, 3,575 | 4.9 |
| A third pick seeds for one segment | 4,219 | 94 | 0 | 350, 1,125, 6,575 | 3.9 |
| 200 more reads of that segment | | | 0 | 1,950, 13,225, 16,775 | |
| All nodes are replaced, 500 at a time | 1,024 | 153 | 0 | 375, 1,475, 2,250 | 1.9 |
| All stake moves, and its old nodes leave | 1,024 | 85 | 0 | 375, 1,225, 2,300 | 2.0 |
| All stakers are full for half of the history | 4,219 | 53 | 0 | 150, 925, 1,300 | 3.1 |

A successor found all of its share in 5 s at the median, and in 103 s at most. The last row ran before the model kept unannounced segments, which changes nothing at that size.

## Whom to dial

| Weight of a claimant | Lost regions and claims of all segments: median, p99; dials | One attacked segment: median, p99 |
| --- | --- | --- |
| Equal | 2,825, 22,725; 48.7 | 1,875, 10,000 |
| Inverse to its share, times 16 once it has delivered, and a quarter for each fruitless dial (chosen) | 625, 2,175; 4.9 | 1,950, 13,225 |

With the inverse, each identity gets the same number of dials over all segments, so an attacker's third of the identities gets a third of the dials. It also spares the largest stakers.
It does nothing against seeds that are picked for one segment, as expected: those identities look like followers. Under 3% of the dials then reach an honest holder, so only their rate helps.
Doubling the dials after a second alone gave 13.4 and 12.1 s in two seeds, since a read asked only 16 silent holders a second. With twice that rate too, the p99 is 7.5 s.
Dialling large shares first would beat this attacker, but on paper not one that gives a quarter of its identities a large share.
Only cold nodes were modelled. The factor for nodes that have delivered should help a node that reads often, and is not measured by itself.

Rejected on paper:

- **A strict order by claim.** Hostile nodes all claim the best class, so an honest node with a stale record would never be dialled. Weights are never zero.
- **A DHT.** Identities can be picked next to a key just as well, and it adds a routing table and several hops. At 200 holders, stored addresses and one hop of hints suffice.
  With 10 holders they do not: see the third row below.
- **Regular connections for reads.** Each would join the relay, take a slot and be redialled when it ends. At 2.5 dials a read the graph would never settle.
- **Asking a holder behind a NAT to dial back.** It would help only where all holders are behind one. Followers instead keep a segment until two listening peers announce it.

## Copies against erasure coding

With a code of 16 fragments, a node stores the same bytes as a sixteenth of 16 times as many segments, and any 16 fragments restore one. If the survivors together have λ copies' worth of a segment,
copies lose it with probability e^−λ, and the code if a Poisson variable with mean 16 λ is below 16.

| λ | Copies | Code |
| --- | --- | --- |
| 21: a third of the stake | 5 × 10⁻¹⁰ | Below 10⁻¹⁰⁰ |
| 5 | 7 × 10⁻³ | 6 × 10⁻¹⁹ |
| 2.5 | 8 × 10⁻² | 5 × 10⁻⁶ |
| 1 | 0.37 | 0.47 |

In the model, after 55% of the nodes vanish, with 1,024 segments:

| Scheme | Least copies' worth | Unread in 60 s | Read in ms: median, p99 | Dials | Trials of 100 with a loss if only 500, 200 or 100 nodes survive |
| --- | --- | --- | --- | --- | --- |
| Copies | 54 | 0 | 125, 900 | 1.5 | 5, 95, 98 |
| Code, same bytes | 81 | 0 | 1,475, 3,100 | 10.1 | 0, 0, 45 |
| Copies, an eighth of the bytes | 3 | 90 | 175, no answer | 1.2 | 100, 100, 100 |
| Code, an eighth of the bytes | 8.5 | 0 | 2,375, 3,500 | 17.3 | 100, 100, 100 |

The code survives with fewer nodes, or in an eighth of the space. Copies were chosen:

- They lose nothing in the required cases, at 7.6 GB a year for a follower.
- A coded read waits for the 16th holder. It takes 12 times as long at the median and misses the 2 s, before any attack.
- A fragment cannot be verified against a bid, so one forger spoils a decode and stays unknown. Commitments to fragments would change the bid, which light clients fix.
- A new node would download 16 fragments for each one that it keeps: 100 GB for a follower's year.
- The model's code has unlimited distinct fragments, which flatters it.

The code is worth another look if payloads stay near 2 MB, where a follower grows by 80 GB a year.
