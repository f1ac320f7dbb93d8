# Network figures of release 0.4.0

The stand-in scheme, 300,000 validators and slots of 12 s, on the [reference links](../docs/performance.md#network). A figure in bold missed that release's target.

## 6,000 nodes

`scenarios/links/reference.toml`, [run](../docs/devnet.md#several-hosts) once on commit d81a638: 6,000 processes on 198 hosts of 4 cores, each behind its own
emulated reference link. From slot 20, 300 joiners backfill 1,080,000 slots from 4 holders, beside 12 hostile peers. At slot 32, 21 hosts lose
power for 36 s. From slot 80, one region is cut off for 10 slots. The checker found no violation, and no sample is missing.

Cells are p50 / p99 / maximum in ms. Of the measured payloads, 84 are sealed and 12, of up to 512 KiB, are not.

| Phase and slots | Block to head | Sealed: stored | Sealed: full head | Unsealed: stored | Unsealed: full head | Median host's CPU |
| --- | --- | --- | --- | --- | --- | --- |
| Target; bound of the p99 | 200; 81 | 220; 81 | 380 | ; 100 | | |
| Steady, 2 to 19 | 95 / 152 / 599 | 110 / **229** / 508 | 273 / **394** / 585 | 274 / 669 / 889 | 574 / 686 / 889 | 10 to 18% |
| Mass join, 20 to 31 | 101 / 156 / 477 | 100 / 166 / 378 | 268 / 337 / 459 | 231 / 814 / 1,111 | 681 / 830 / 1,111 | 14 to 47% |
| Power loss and join, 32 to 55 | 95 / 161 / 1,290 | 100 / 207 / 627 | 274 / **430** / 627 | 221 / 673 / 1,061 | 521 / 824 / 1,107 | 12 to 52% |
| Joined, 56 to 79 | 95 / 163 / 488 | 89 / 160 / 441 | 247 / 327 / 564 | 277 / 625 / 1,241 | 587 / 751 / 1,328 | 11 to 15% |
| Healed, 92 to 111 | 101 / 173 / 347 | 75 / 165 / 367 | 228 / 322 / 505 | 222 / 483 / 1,954 | 493 / 672 / 1,954 | 12 to 19% |
| Whole run | 97 / 165 / 1,290 | 95 / 192 / 627 | 260 / **397** / 627 | 232 / 719 / 1,954 | 538 / 800 / 1,954 | 16% |

The three sealed payloads above 1 MiB have a p99 of 418 ms to stored and 464 to the full head. Each smaller size is within 181 and 377. Thirty
nodes on a host decrypt and verify a payload at the same instant, and the busiest host reached 98%. From a slot's start, the full head takes 4,785 ms at the p99.

| Figure | p50 | p99 | Target |
| --- | --- | --- | --- |
| Joiner's start to head, s | 6.9 | **21.2** | 18 |
| Start to 1,574 MB verified, s, including joiners that lost power. The bound is 248 | 283 | 333 | 347 |
| Heads equal after the heal, slots | 0.24 | | 2 |
| Restart to head, s | 4.4 | 7.2 | |
| A follower's CPU time a slot, ms; PSS, MiB. Both include its link's emulation | **71**; **66** | 102; 68 | 60; 64 for the median |

With one node on each of 100 machines, the emulation's p99s are [within 6%](link-emulation.md#one-node-on-each-of-100-machines) of those under the network's own delay and loss.

## 120 nodes

The load of `scenarios/links/home-join.toml` on the reference links, on one machine of 32 cores. Payloads are sealed, and 15% of them have 2 MB.
Twenty of the nodes join and backfill 230 MB from 4 holders. A tool outside this repository emulated the links on IP packets, between network namespaces.

| p99 in each of two runs | Whole run | During the join | Bound | Target |
| --- | --- | --- | --- | --- |
| Block to head, ms | 108, 109 | **112**, **111** | 88 | 110 |
| Reveal to stored, ms | 102, 101 | 106, 102 | 88 | 150 |
| Reveal to full head, ms | 196, 206 | 196, 211 | | 280 |
| Slot start to full head, ms | 4,631, 4,511 | | | |
| Joiner's start to head, s | | 8.8, 10.8 | | 18 |
| Start to verified, s | | 38.7, 39.5 | 31 | 44 |

The median home node took 48 MiB (PSS), and 49 and 58 ms of CPU time a slot, against 64 and 60. That time is bound by packets and thread
[wake-ups](wakeups.md).

With the same tool, 100 nodes on uniform links of 100/50 Mbit/s stored unsealed payloads of 727 KiB on the wire in 279 ms at the median and 329 at the p99,
against a target of 350 and a bound of 206. Two disturbed runs gave **358** and **504**: in the first the tool fell behind, and builds ran beside the second's first slots.

## Against earlier versions

Thirty nodes on the reference links, of which five join, on 8 cores behind the same packet-level tool. Three machines ran the builds one after
another, each in another order. Cells span their p99s. TCP used BBR. [The journal](quic.md#three-versions-alternately) has the same without loss.

| | First version, 77794e4 | 0.3.0 | This release |
| --- | --- | --- | --- |
| Block to head, ms | 112 to 127 | 109 to 112 | 101 to 106 |
| Reveal to full head, ms; only this release seals | 601 to 882 | 661 to 699 | 169 to 205 |
| Joiner's start to head, s | 9.3 to 13.3 | 14.2 to 14.9 | 2.9 to 5.4 |
| Start to verified, s | 45 to 54 | 209; twice unfinished | 28 to 30 |
| Median CPU time a slot, ms | 134 to 149 | 36 to 42 | 49 to 54 |
