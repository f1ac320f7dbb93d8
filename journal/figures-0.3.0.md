# The figures of release 0.3.0

These are of commit 115c420, on links without loss or a rate limit. `baseline` is commit 77794e4.

Every machine here is a virtual AMD EPYC (Zen 5) that shares its host, so timings vary by up to a factor of
two. Unless a section says otherwise, builds are `--release`, signatures are the stand-in, and the machine has
32 cores and is otherwise idle. `baseline` is the Git tag of the first working version. A figure in bold misses
its target. Figures marked 0.2.0 are of that release, and have not been measured on the current one.

## 6,000 nodes

### The reference run (0.2.0)

`scenarios/reference.toml`, run once as [devnet.md](../docs/devnet.md#several-hosts) describes: 6,000 node processes
with 300,000 validators on 198 hosts of 3 cores and 12 GiB in three sites, with round trips
of 100 ms between sites and 20 ms within, and an MTU of 60,000. Each node knew 3 of 64 boot nodes. From slot 20,
300 joiners backfilled 1,080,000 slots from 4 holders, among 12 hostile peers. At slot 30, 21 hosts lost power
and a holder's host was killed, for 36 s. From slot 66, one site was cut off for 10 slots. The checker found
no violation in 576,833 digest comparisons and its other checks.

Cells are p50 / p99 / maximum in ms, over every node and on-time slot. No sample is missing.

| Phase and slots | Shortest path | Block to head | By stake | Reveal to stored | Reveal to full head | By stake |
| --- | --- | --- | --- | --- | --- | --- |
| Target for the p99 | | 400 | 400 | 600 | 1,200 | 1,200 |
| Steady, 2 to 19 | 50 / 60 / 60 | 68 / 109 / 293 | 65 / 108 / 293 | 161 / 579 / 905 | 469 / 861 / 963 | 467 / 851 / 963 |
| Mass join, 20 to 29 | 50 / 60 / 60 | 75 / 144 / 273 | 68 / 139 / 273 | 176 / 370 / 765 | 485 / 613 / 781 | 475 / 602 / 781 |
| Hosts killed, 30 to 49 | 50 / 60 / 60 | 71 / 144 / 439 | 66 / 137 / 290 | 144 / 323 / 854 | 461 / 588 / 854 | 459 / 576 / 754 |
| Joined, 50 to 65 | 50 / 60 / 60 | 70 / 122 / 239 | 67 / 121 / 239 | 127 / 260 / 514 | 458 / 543 / 703 | 455 / 537 / 701 |
| Partition, 66 to 77 | 10 / 50 / 60 | 58 / 155 / 405 | 53 / 153 / 405 | Not sampled | | |
| Healed, 78 to 99 | 50 / 60 / 60 | 72 / 130 / 314 | 69 / 128 / 314 | 112 / 236 / 474 | 448 / 536 / 608 | 446 / 532 / 604 |
| Whole run | 50 / 60 / 60 | 70 / 134 / 439 | 66 / 129 / 405 | 130 / 412 / 905 | 460 / 798 / 963 | 458 / 785 / 963 |

A block's clock starts at its earliest `block` event, which follows its publication by about one import.
From the start of the slot, the whole run's figures are 78 / 144 / 449 ms. The shortest path is the
least link delay from the proposer over the recorded peer graph. The hosts' clocks were stepped to one host's every
40 s, by 3 ms or less in 99% of the steps. The slowest slot is the first with a 2 MB payload.

The mass join adds **35 ms** to the p99 of block to head, against a limit of 20. Joiners share their hosts with 29
other nodes, and the median host's CPU use rises from 13% to 62%. The current release adds 10 ms in
[a smaller run](#a-mass-join-beside-1000-nodes).

| Figure | p50 / p99 / maximum | Target |
| --- | --- | --- |
| Heads equal after the heal, in slots | 0.4 | 2 |
| Joiner's start to head, s | 10.0 / 29.6 / 37.9 | 30 |
| Joiner's start to verified, s; the bound is 125 | 122 / 174 / 177 | 1.5 × the bound |
| Downloaded by a joiner that was not killed, MB | 1,578 / 1,580 / 1,580 | 1.15 × the need, about 1,576 |
| Peak RSS of a joiner; of a holder, MiB | 145 / 164 / 168; 156 / 160 / 160 | 256 |
| PSS of a node without validators; with them, MiB | 57 / 63 / 69; 62 / 67 / 74 | 96 |
| CPU per slot of the same, faults included, ms | 61 / **86** / 105; 84 / **116** / 133 | 80 |
| CPU use of a host in a slot, % | 16 / 75 / 99 | |
| Peak RSS of the node with 10,000 light clients, MiB | 102 | |
| Votes included in the next block, median % | 99.1 | 99 |
| Full-to-empty flips; reorgs, per 1,000 slots | 0 / 0 / 0; 0 / 13 / 14 | |

The join times include those of the killed joiners. CPU time is bound by packets and thread wake-ups
([journal](scale-runs.md#the-third-6000-node-run)).

![Distinct heads around the partition](../docs/plots/heal.svg)

In 0.2.0, `scenarios/machines.toml`, with 100 nodes on 10 hosts, two power losses and two partitions, heals in 0.5 and 0.6 slots.

### On one-core hosts

`scenarios/hosts/one-core-hosts.toml`, run once: 6,000 nodes on 252 hosts of one core and 4 GiB, with the same delays
and no joiners. **The run violates P5.** After a partition of 4 slots, 137 nodes were still on the minority's head two
slots after the heal, and 2 when the run ended after four. The median host was 82 to 94% busy in those slots, and the
lagging nodes' hosts up to 100% ([journal](scale-runs.md#6000-nodes-on-one-core-hosts)). No other check failed.

| Figure, p50 / p99 / maximum | Steady, slots 2 to 14 | Target for the p99 |
| --- | --- | --- |
| Shortest path, ms | 50 / 60 / 60 | |
| Block to head, ms; by stake | 97 / 218 / 321; 77 / 209 / 321 | 400 |
| Reveal to stored, ms | 385 / **2,302** / 3,666 | 600 |
| Reveal to full head, ms; by stake | 914 / **2,399** / 3,666; 914 / **2,394** / 3,666 | 1,200 |
| CPU per slot without validators; with them, whole run, ms | 66 / **84** / 93; **85** / **103** / 116 | 80 |
| PSS of the same, whole run, MiB | 55 / 62 / 66; 59 / 66 / 70 | 96 |
| CPU use of the median host, % | 28 to 39 | |

One payload of 2 MB sets the p99. In the other slots, the p99 to stored is 579 to 1,421 ms.

### A mass join beside 1,000 nodes

`scenarios/hosts/thousand-node-join.toml`: 50 joiners backfill 400,000 slots beside 950 nodes, on 33 hosts of 3 cores with
the reference delays. Each release ran once on the same hosts, with no violation. Cells are p50 / p99.

| Figure | Current | 0.2.0 |
| --- | --- | --- |
| Block to head, steady; during the join, ms | 58 / 91; 59 / 101 | 59 / 94; 65 / **131** |
| Reveal to stored, the same | 90 / 254; 168 / 445 | 93 / 296; 185 / 470 |
| Reveal to full head, the same | 340 / 458; 384 / 557 | 341 / 478; 420 / 579 |
| Joiner's start to head, s | 7.8 / 14.1 | 11.3 / 23.0 |
| Joiner's start to verified, s; the bound is 45.6 | 46.8 / 49.9 | 48.7 / 53.3 |
| CPU per slot without validators; with them, ms | 38 / 63; 50 / 75 | 44 / 67; 61 / **85** |

### Smaller networks

Steady state, p50 / p99 / maximum in ms, one run each, with the same delays. The first two rows are
`scenarios/one-machine/`, whose nodes emulate the delays and share one disk. The others are
`scenarios/hosts/thousand-nodes.toml` or its 200-node form.

| Nodes | Machines | Block to head | Reveal to stored | Reveal to full head |
| --- | --- | --- | --- | --- |
| 200 | 1, using 24 cores | 64 / 85 / 123 | 87 / 197 / 231 | 272 / 347 / 396 |
| 1,000 | 1 of 32 cores | 91 / 183 / 229 | 298 / **615** / 898 | 537 / 988 / 1,109 |
| 200 (0.2.0) | 6 of 3 cores | 57 / 89 | 82 / 246 | 253 / 364 |
| 1,000 (0.2.0) | 33 of 3 cores | 61 / 125 | 97 / 308 | 357 / 476 |
| 200, tag `baseline` | 42 of 1 core | 419 / **1,176** | 592 / **1,737** | 1,277 / **2,489** |

`baseline` does not work at 1,000 nodes on its hosts ([journal](baseline.md)). The plot shows 0.2.0 on
hosts of 3 cores.

![Latency against node count](../docs/plots/latency-by-node-count.svg)

## Dissemination variants

```sh
taskset -c 0-7 cassowary devnet --scenario scenarios/relays/lying.toml --dissemination relay --seed 1 --slots 14 --dir /dev/shm/run
```

200 processes on 8 cores, with 300,000 validators and emulated round trips of 100 and 20 ms. In `silent.toml` and
`lying.toml`, 40 of them are [faulty relays](../docs/devnet.md#faulty-relays). The four variants ran side by side on their own cores,
with their directories in memory, for seeds 1, 2 and 3. No run had a violation. Times are in ms. CPU time and received
bytes are per slot, for the median node with validators.

| Faulty relays | Variant | Block to head, p99 | Stored, p50 | Stored, p99 by seed | Full head, p99 by seed | CPU | KB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| None | `relay` | 95 to 103 | 82 to 98 | 935; 1,161; 350 | 957; 1,230; 406 | 51 to 55 | 273 to 413 |
| | `whole-payloads` | 99 to 111 | 97 to 108 | 884; 1,124; 350 | 905; 1,137; 403 | 50 to 55 | 274 to 405 |
| | `random-peers` | 119 to 122 | 102 to 119 | 909; 1,060; 322 | 971; 1,070; 427 | 51 to 57 | 272 to 405 |
| | `gossipsub` | 163 to 241 | 168 to 182 | 4,524; 6,078; 2,111 | never; 6,320; 2,282 | 177 to 204 | 1,147 to 2,370 |
| Silent | `relay` | 97 to 103 | 74 to 82 | 894; 374; 429 | 929; 482; 525 | 52 to 57 | 273 to 418 |
| | `whole-payloads` | 96 to 102 | 96 to 99 | 817; 359; 474 | 850; 449; 533 | 51 to 58 | 269 to 396 |
| | `random-peers` | 118 to 123 | 97 to 112 | 915; 375; 374 | 977; 549; 458 | 55 to 59 | 274 to 409 |
| | `gossipsub` | 163 to 245 | 157 to 217 | 5,187; 2,777; 2,305 | never; 2,777; 2,314 | 189 to 204 | 1,072 to 2,308 |
| Lying | `relay` | 92 to 101 | 78 to 89 | 811; 481; 344 | 880; 559; 416 | 51 to 59 | 270 to 404 |
| | `whole-payloads` | 92 to 100 | 94 to 102 | 760; 378; 316 | 790; 450; 371 | 50 to 55 | 273 to 402 |
| | `random-peers` | 117 to 120 | 96 to 171 | 822; 394; 375 | 893; 519; 463 | 53 to 57 | 273 to 404 |
| | `gossipsub` | 155 to 166 | 132 to 200 | 5,004; 2,645; 1,900 | never; 2,664; 2,128 | 184 to 192 | 1,070 to 2,026 |

A tenth of the payloads have 2 MB, and they set the p99. A build shared the machine during the second seed without faulty
relays. The median block includes at least 99.0% of the online votes in every run.
[The journal](dissemination.md#the-variants-on-real-processes) explains the default.

## Fork choice

The table is of 0.2.0, on one thread. At 300,000 validators, six runs alternate with `baseline`, three of them on an 8-core machine. Each
larger size had two runs, at a load average of 20 to 25. [fork-choice.md](../docs/fork-choice.md#benchmark) describes the trees.

```sh
cassowary bench fork-choice --validators 300000
```

| Figure | Meaning | Target | 300,000 | `baseline` | Naive recount | 1,000,000 | 3,000,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `aggregate_head_us` | Median of one aggregate plus head, 96 blocks | 10 | 5.4 to 8.6 | 12 to 25 | 597 to 911 | 8.7 to 14 | 17 |
| `deep_aggregate_head_us` | The same, 8,192 blocks | 50 | 8.8 to 23 | 59 to 123 | 938 to 1,615 | 14 to 25 | 22 to 23 |
| `all_votes_ms` | Median for every validator's changed vote, in shuffled aggregates, plus head | 3 | 1.5 to 2.6 | 4.9 to 13 | 5.0 to 9.0 | 5.9 to 7.5 | 21 to 27 |
| `wire_votes_ms` | An epoch's signed aggregates, late, shuffled and each twice, from wire bytes through a node to the head | | 20 to 37 | | | 48 to 69 | |
| `view_digest_us` | The digest after one aggregate | | 1.5 to 2.2 | 1.4 to 2.3 | | 3.6 to 4.5 | 8.9 to 9.0 |
| `duty_head_us` | A duty head after a whole committee voted in the view slot, then the reported head | | 68 to 152 | 105 to 203 | | 256 to 387 | 1,009 to 5,409 |
| `long_chain_ms` | 40,000 blocks with one aggregate and one head each | | 291 to 490 | 800 to 1,293 | | 369 to 484 | 426 to 585 |
| `stalled_epoch_ms` | Mean per epoch of 256 without finality, all votes gossiped and included on two branches | | 3.7 to 7.9 | 9.6 to 26 | | 24 | 76 to 89 |
| `stalled_rss_mib` | Growth of the resident set over those epochs | 50 | 32 to 33 | 60 | | 82 | 223 |

Six runs of the current release gave 6.6 to **12.6** µs, 14 to 37 µs and 1.8 to **3.5** ms for the first three rows. The first
target was missed in four of them and the third in three. Three runs of 0.2.0 that alternated with the last three gave 6.4 to
13.2 µs and 1.6 to 3.4 ms, so both targets have less margin than this machine's speed varies.

`all_votes_ms` is the median of nine samples; the slowest sample of the table's runs took 2.9 ms. A plain array update
takes 0.6 ms ([journal](fork-choice-structure.md#roofline-and-what-remains)). A state holds at most
1,048,576 validators, so `wire_votes_ms` stops at that size.

## A following node (0.2.0)

300,000 validators. Ranges span three runs. Those of `baseline` were made at a load average of 100 to 200, which
inflates its times. [The journal](small-node.md) has each change's own gain.

24 nodes that all host validators, pinned to one core, without link delay. `baseline` uses gossipsub.

```sh
taskset -c 2 cassowary devnet --validators 300000 --history-slots 2048 --nodes 24 --joiners 0 \
  --hostile 0 --slot-ms 4000 --slots 36 &
sleep 30 && taskset -apc 0-31 $!   # releases the launcher and its recorder once the nodes run
```

| Figure | Target | Measured | `baseline` |
| --- | --- | --- | --- |
| PSS, median / largest node | 96 MiB | 54 to 55 / 62 to 67 MiB | 63 / 68 to 70 MiB |
| Peak RSS, largest node | | 78 to 81 MiB | 80 to 82 MiB |
| CPU per slot, median / largest node | 80 ms | 23 / 29 to 30 ms | 58 to 64 / 71 to 74 ms |
| Block to head, p50 | | 21 ms | 61 to 68 ms |
| Block to head, p99 | | 47 to 48 ms | 274 to 313 ms |
| Reveal to stored, p50 | | 43 to 47 ms | 74 to 95 ms |
| Reveal to full head, p99 | | 127 to 129 ms | 293 to 946 ms |

A network of thousands of nodes sends more messages per slot than this one, because fewer votes are
aggregated before they are sent. A first start takes 0.13 s of CPU time and 47 MiB of RSS.

The chain alone, with the CPU caches evicted before each block. Each value is a median.

```sh
cargo run --release -p cassowary-protocol --example chain_timing -- generate DIR 320 0.98 130000
cargo run --release -p cassowary-protocol --example chain_timing -- follow DIR
```

| Step | Measured | `baseline` |
| --- | --- | --- |
| Import a block and select the head | 0.91 to 1.04 ms | 1.7 to 1.9 ms |
| The same for an epoch's first block | 1.2 to 1.4 ms | 6.4 to 10.3 ms |
| Precomputation at 8 s; about 10 ms before an epoch | 0.58 to 0.63 ms | 0.14 ms |

## One joiner

```sh
cassowary bench backfill --cache-dir cache
```

One node on 4 cores joins from a checkpoint and backfills 1,080,000 slots at 300,000 validators from two
holder processes over loopback. The time runs from its start until all history is verified and durable.
Each cell is three runs. Those of the current release alternate with 0.2.0, and those on 8 cores with `baseline`.

| Figure | Target | 32 cores | 0.2.0 there | 0.2.0 on 8 cores | `baseline` there |
| --- | --- | --- | --- | --- | --- |
| Wall time | 10 s | 5.7 to 7.0 s | 6.2 to 7.5 s | 4.5 to 5.9 s | 6.6 to 9.5 s |
| CPU time | 27 s | 16.6 to 20.2 s | 17.9 to 21.1 s | 13.2 to 14.8 s | 18.7 to 23.9 s |
| Peak memory | 256 MiB | 141 to 142 MiB | 136 to 141 MiB | 135 to 137 MiB | 182 to 183 MiB |
| Data directory, bytes a slot | 1,600 | 1,534 | 1,534 | 1,534 | 1,534 |

A slow disk can miss the wall time: freshly started machines of this kind write and sync their first 1.7 GB at
204 to 259 MB/s (`dd conv=fdatasync`), which is 6.5 to 8.2 s for this history alone.

About 0.4 s pass before the first chunk is requested. The stages below are the shares of one `perf` profile, on a
loaded machine, of a run that took 14.5 µs a block. The limits are estimates for one idle core.

| Stage | µs a block | Limit |
| --- | --- | --- |
| SHA-256, 165 tree nodes | 4.5 | 3.2, at the best measured 19 ns a node |
| Rice decoding, 840 positions | 1.0 | 0.3, at one store a position |
| Depositing late votes | 0.7 | 0.1, at 147 words |
| Parsing rows, copying leaves, signatures, allocation | 3.0 | 0.3, at 10 KB moved in cache |
| Checksums and writing, in the kernel too | 1.5 | 0.3, one copy into the page cache |
| Decryption | 1.0 | 0.7, at 2 GB/s |
| Sockets and multiplexing | 1.8 | 0.3, two copies |
| Scheduling, start-up and the benchmark's status polls | 1.0 | 0 |
| Total | 14.5 | 5.2 |

`cargo run --release -p cassowary-storage --example history_costs` measures the parts on one core:

| Figure | Value |
| --- | --- |
| SSZ blocks; on the wire; in `data-0` | 3,705; 1,375; 1,419 bytes a slot |
| Verification | 9.8 to 10.3 µs a block at 36 to 40 ns a tree node, against 34 to 43 for SSZ decoding and `tree_hash` |
| Write and fsync, wall time | 2.3 to 2.9 µs a block |
| Reading a chunk for a peer | 0.3 µs a block |
| One record, with its chunk's index cached | 14 µs |
| A range of 256 records | 2 µs a record |

### Growth (0.2.0)

With `--validators 1024 --holders 1`. Time is linear in the slots.

| `--history-slots` | Payloads | Runs | CPU time | Wall time | Peak memory | Bytes a slot |
| --- | --- | --- | --- | --- | --- | --- |
| 108,000 | 8,192 slots | 3 | 1.3 s | 0.5 s | 44 to 48 MiB | 1,041 |
| 1,080,000 | 8,192 slots | 3 | 9.6 to 9.8 s | 2.8 to 3.6 s | 67 to 70 MiB | 936 |
| 10,800,000 | 8,192 slots | 1 | 96 s | 29 s | 114 MiB | 925 |
| 1,080,000 | All (`--payload-retention 1080000`) | 1 | 49 s | 40 s | 95 MiB | 2,098 |

### Generating a history

`cassowary devnet --scenario scenarios/reference.toml --generate-only` takes 7 min 40 s, 620 CPU seconds, 249 MiB
of peak memory and 1.8 GB of disk, in one run on an 8-core machine. The target is 15 min. With 1,024 validators on
a loaded machine, 108,000 slots take 17 CPU seconds, 1,080,000 take 151 and 10,800,000 take 1,702. Under BLS, a
block with 64 validators takes under 10 ms.

## Mass join

The bound is the time that the bandwidth limits allow for the history alone. Times run from a joiner's
start, so they include its checkpoint download.

### Separate machines (0.2.0)

[6,000 nodes](#6000-nodes) has the reference mass join. `scenarios/hosts/outnumbered-join.toml` is a harder
one with a 90 MB history: 300 joiners, 75 of which accept no inbound connection, among 400 hostile peers, with
one of 4 holders killed for good. One run on 60 hosts of 3 cores:

| Figure | p50 | p99 | Maximum |
| --- | --- | --- | --- |
| Start to head; the target is 30 s | 11 s | **38 s** | 46 s |
| Start to verified; the bound is 71 s | 86 s | **112 s** | 118 s |
| Downloaded, relative to the fewest bytes | 1.05 | 1.09 | 1.09 |

Every joiner completed, with no violation. The p99 is 1.57 times the bound.
Ten of the 15 joiners above 1.5 times accept no inbound connection, and so have fewer honest peers
([journal](swarm.md#300-joiners-among-400-hostile-peers)).

In the same scenario with `arguments = ["--backfill-order", "holders-only"]` on the joiners, which download newest
first from the holders alone, none completes. When the run ends after 256 s, the median joiner has verified 0.5% of
the history and the fastest 11%.

### Processes on one machine

Each row is one run of `cassowary devnet --scenario FILE` on a 4-core machine, with no violation.
The files in `scenarios/backfill-order` have 12 joiners at 20 Mbit/s up, 2 holders at 10, and 23 MB of
history.

| Scenario | Bound | Slowest to verified | Slowest to head | Most bytes, relative to the fewest |
| --- | --- | --- | --- | --- |
| `backfill-order/rarest-first.toml` | 9.2 s | 16 s | 6.2 s | 1.01 |
| `backfill-order/newest-first.toml` | 9.2 s | 44 s | 6.2 s | 1.02 |
| `backfill-order/holders-only.toml` | 9.2 s | 108 s | 6.1 s | 1.00 |
| `mass-join-faults.toml`: 24 joiners, 20 hostile peers, and one of 2 holders killed | 19 s with both holders | 40 s | 7.0 s | 1.06 |

### Model

`cargo run --release -p cassowary-history --example swarm_model` runs the real scheduler and upload
queue on virtual time, so the figures do not depend on the machine. The model has bandwidth, delay and
random discovery among the participants, but no checkpoint download, TCP, loss or CPU cost. The reference
load is 4,219 chunks of 400 KB; 300 joiners within a minute, at 200 Mbit/s down and 100 up; 4 holders at
50 Mbit/s; and 12 faster hostile peers that forge under ever new identities or never answer.

| Load | Bound | p99 from arrival to verified | Most bytes per needed byte | Holder uploads per chunk until joiners have all |
| --- | --- | --- | --- | --- |
| Reference, 3 seeds | 134 s | 133 to 134 s | 1.02 | 1.15 to 1.17 |
| No hostile peer | 134 s | 132 s | 1.00 | 1.17 |
| All joiners within a second | 134 s | 143 s | 1.02 | 1.19 |
| Holders at 12 Mbit/s | 281 s | 296 s | 1.04 | 1.05 |
| 400 chunks, holders at 5 Mbit/s | 64 s | 79 s | 1.08 | 1.19 |
| 1 joiner | 68 s | 72 s | 1.02 | 1.00 |
| 30 joiners | 127 s | 123 s | 1.02 | 1.11 |
| 30 joiners, newest first | 127 s | 1,089 s | 1.07 | 15.0 |
| The same, from the holders alone | 127 s | 2,255 s | 1.08 | 26.8 |

## Serving

```sh
taskset -c 24-31 cassowary bench serve --cache-dir cache --holders 1 --seconds 5
```

A node on 4 cores backfills 1,080,000 slots. Then 128 connections on 4 other cores request single records
with Zipf exponent 1, and verify each. Each cell is three runs.

| Figure | Target | Measured |
| --- | --- | --- |
| Records a second | 50,000 | 55,200 to 69,600 |
| p99 | 10 ms | 3.6 to 4.9 ms |
| Node CPU per record, half of it the kernel's | 80 µs allows the target rate | 52 to 64 µs |
| Client CPU per record | | 49 to 57 µs |
| Peak RSS | 256 MiB | 131 to 147 MiB |

## The head under load

```sh
cassowary bench head --cache-dir cache --seconds 40 --joins 5 --slot-ms 500
```

One process proposes with all 300,000 validators. A holder and a joiner follow it. The joiner backfills
from the holder, and then serves each kind of client in turn. Latencies run from the start of a slot, so
they include building the block. Every answer is checked. One run, with 51 blocks during backfills and
80 in each other phase, so each p99 is the maximum. Cells are p50 / p99 in ms.

| Load | Joiner's head | Holder's head | Clients | Joiner's peak MiB |
| --- | --- | --- | --- | --- |
| None | 5.8 / 13.5 | 6.0 / 12.5 | | 134 |
| Backfill | 5.7 / 10.1 | 5.5 / 12.5 | | 127 |
| 54,000 records a second | 5.3 / 11.3 | 5.0 / 13.6 | 2.1 / 7.0 | 166 |
| 10,000 clients that poll at the start of each slot | 6.8 / 13.3 | 6.7 / 12.1 | 95 / 210 | 170 |
| 10,000 event streams | 5.3 / 11.8 | 5.1 / 12.1 | 51 / 145 | 171 |

Load adds at most 1.1 ms to the p99 here; the limit is 20 ms.

### Behind a saturated link

```sh
unshare -n sh -c 'ip link set lo up; tc qdisc add dev lo root tbf rate 200mbit burst 256k latency 100ms;
  cassowary devnet --scenario scenarios/saturated-link.toml'
```

Six holders and six joiners without bandwidth limits share one 200 Mbit/s queue, with 20 ms round trips.
Three runs of 0.2.0 in the dev profile, on a loaded machine:

| Run | Block to head, p50 | p99 | Slowest joiner to verified |
| --- | --- | --- | --- |
| Without the joiners | 13 to 15 ms | 21 to 27 ms | |
| With them | 14 to 16 ms | 32 to 36 ms | 27 to 29 s |

Backfill adds about 10 ms to the p99, and leaves about a fifth of this link unused.

## Signatures

Ranges span three runs on one thread, with 300,000 validators.

```sh
cargo run --release -p cassowary-state --example signature_cost
```

| Operation | Stand-in | BLS |
| --- | --- | --- |
| Sign | 0.12 to 0.14 µs | 0.38 to 0.60 ms |
| Verify one signature | 0.02 µs | 1.2 to 1.3 ms |
| The same in a batch of 8, like a block's | 0.02 µs | 0.70 to 0.84 ms |
| The same in a batch of 256, like a chunk's | 0.02 µs | 0.60 to 0.87 ms |
| A vote in a batch of 4 on one message; of 256 | 0.03; 0.02 µs | 0.50 to 0.72; 0.14 to 0.19 ms |
| Add a signature to an aggregate | 0.002 µs | 32 to 42 µs |
| Add a key to a committee's sum | 0.005 µs | 0.7 to 1.0 µs |
| First use of all keys, which decompresses them | 1 ms | 23 to 25 s |
| Apply a block, without a precomputed committee key | 0.24 ms | 14 to 19 ms |

Whole processes, one run each, while tests kept 97% of the machine busy. The joiner hosts no validator.

```sh
cassowary devnet --signatures bls --validators 300000 --nodes 2 --joiners 1 --hostile 0 \
  --history-slots 128 --slot-ms 12000 --slots 48
```

| Figure | Stand-in | BLS |
| --- | --- | --- |
| Joiner's CPU per slot | 16 ms | 94 ms |
| Joiner's memory (PSS) | 51 MiB | 122 MiB |
| Slot start to head, p50 and p99 | 4 and 14 ms | 44 and 89 ms |
| Reveal to full head, p50 and p99 | 8 and 213 ms | 20 and 85 ms |

No sample is missing. Another BLS run had a p99 of 142 ms to the full head and 259 ms of joiner CPU per slot, a figure
that depends on how much of the key decompression precedes its first sample. The node with 190,555 validators opened
its chain and checked its keys in 4 to 5 s.

### What a node needs under BLS at 300,000 validators

These are estimates: the costs above times the message counts of a network of 6,000 nodes, where far
fewer votes are aggregated before they are sent.

| Resource | Work | Estimate |
| --- | --- | --- |
| Following the chain | 1,138 gossip signatures a slot ([validators.md](../docs/validators.md)) | 1.5 s of one core if they arrive one at a time, 0.6 to 0.8 s in fours, and 0.2 s in batches of 256 |
| Reveal to full head | The 257 or more PTC votes of a majority, on one thread | 0.04 to 0.33 s more, by the same costs |
| Memory | A cache of decompressed keys | About 75 MiB more |
| After a start | Decompressing every key on up to four background threads, the next committees first | 25 CPU seconds. A sync or vote repair before that ends decompresses the missing keys itself. |
| Backfilling 1,080,000 slots | Proposer signatures in batches of 256 | 650 to 940 CPU seconds; 3 to 4 min on four cores |
| `cassowary genesis` | A key, a proof and its check: 2.7 ms, on all cores | 14 CPU minutes |

Two cores and 256 MiB therefore follow the chain. The votes that are queued when the head thread
becomes free form one batch, so batches grow with the load; see [the journal](signatures.md).

## State transition

`cargo run --release -p cassowary-state --example transition_cost` prints these medians for 300,000
validators. The ranges span three runs on one core.

| Operation | Cost |
| --- | --- |
| Apply a block, with every signature and the state root | 420 to 470 µs |
| Epoch transition | 2.3 to 2.5 ms |
| State root after it | 3.0 to 3.3 ms |
| Shuffle an epoch | 1.3 to 1.4 ms |
| Unrealized justification | 0.2 to 0.3 µs |
| Skip a period, which leaks | 570 to 640 ms |
| Encode without keys (3.2 MB); decode and hash | 4.3 to 4.4 ms; 5.3 to 5.7 ms |

The keys take 14.4 MB and a shuffling 1.2 MB. A cached state adds 22 KB to its parent, or 2.6 MB across
an epoch boundary.

## Votes

300,000 validators, an in-memory disk, one core, the worst of three runs. Votes include their fork-choice update.

```sh
cargo run --release -p cassowary-protocol --example vote_timing
```

| Work | Calls a slot | Per call | Per slot |
| --- | --- | --- | --- |
| Aggregate | 192 | 5.1 µs | 0.98 ms |
| PTC vote | 400 | 1.8 µs | 0.72 ms |
| Sync vote | 400 | 0.8 µs | 0.31 ms |
| Single votes of one subnet | 146 | 1.2 µs | 0.17 ms |
| A block's votes, and pruning | 1 | | 0.12 ms |
| Signing for 15,000 validators | 1 | | 0.47 ms |
| Packing, on the proposer only | 1 | | 0.33 ms |

With 2% of the votes absent and 5% spread over the following 12 seconds, the primary aggregators publish
191 aggregates for a slot. The next block includes 8,993 of the 9,375 votes in one attestation.

## Restart

The chain alone, without networking or gossip votes: 300,000 validators. Ranges span three runs on a loaded machine.

```sh
cargo run --release -p cassowary-protocol --example chain_timing -- generate DIR 40000 0.3 100
cargo run --release -p cassowary-protocol --example chain_timing -- restart DIR
```

| Blocks, participation, payload bytes | Peak RSS | Restart |
| --- | --- | --- |
| `320 0.98 130000`, finalizing (`follow` in place of `restart`; final RSS; one run) | 40 MiB | 0.1 s |
| `10000 0.3 100`, no finality | 62 MiB | 2.7 to 3.1 s |
| `40000 0.3 100`, no finality | 102 MiB | 7.9 to 10.4 s |
| `80000 0.3 100`, no finality | 150 MiB | 19 to 20 s |

Each unfinalized block adds about 1.3 KB of memory and 0.25 ms to a restart. These chains have no fork, slashing or new
justification. Each of those makes the restart [replay](../docs/storage.md#recovery-and-damage) up to 256 blocks, at about 0.8 ms each.

## Network

Each command is `cargo run --release -p cassowary-network --example NAME --
ARGUMENTS`, in a network namespace of its own. The figures are of 0.2.0, and ranges cover three runs.

`dissemination VARIANT 96 600` compares the [variants](#dissemination-variants) with 96 networks in one process and
no validation.

`relay_model slots=3 payload_kb=SIZE` runs the relay's logic for 6,000 nodes on virtual time, 24 to a
core, with assumed CPU costs. It is a model, not a measurement.

| Payload | Block p99 | Payload stored p99 | Full head p99 | CPU for a node and slot |
| --- | --- | --- | --- | --- |
| 130 KB | 142 ms | 272 ms | 547 ms | 36 ms |
| 600 KB | 142 ms | 466 ms | 738 ms | 41 ms |

`measure transfer SERVER_COUNT DELAY_MS` saturates the history lane, and times a block's round trip on
a connection that carries a transfer.

| Link | Throughput | Block round trip, idle | Loaded, p50 | Loaded, p99 |
| --- | --- | --- | --- | --- |
| Loopback, 1 server | 535 to 559 MB/s | 1 ms | 1 to 3 ms | 6 to 9 ms |
| Loopback, 4 servers | 500 to 559 MB/s | 1 ms | 8 ms | 12 to 14 ms |
| 100 ms round trip | 26 MB/s | 104 ms | 103 ms | 105 to 106 ms |
| 20 ms round trip, `tc ... tbf rate 200mbit burst 256k latency 100ms` | 23 MB/s | 23 ms | 25 to 26 ms | 35 to 36 ms |
| The same, 12 servers | 23 MB/s | 23 ms | 24 to 26 ms | 43 to 44 ms |

These rows are from a load average of about 10. A round trip passes the
shared queue twice. Twelve transfers that start in the same instant on a 50 Mbit/s link add **57 ms** to
the p99 of their first 10 s (one run).

`measure boot 6000`: a boot node spends 4.5 s of CPU time on 6,000 starting nodes (one run).

## Memory under floods

Peak resident memory of an honest node with 300,000 validators. Each row is one run of
`cassowary devnet --scenario scenarios/NAME.toml` on a machine of 4 or 8 cores. The checker fails a run above 256 MiB. In a
flood, it also fails one in which a node publishes under 95% of its votes in the first half of their 600 ms slot.

| Scenario | Load | Peak, MiB |
| --- | --- | --- |
| `no-finality-memory` | 40% offline for 266 epochs, with a restart | 118 |
| | A joiner, and returning nodes, that sync those epochs | 145 |
| `inactivity-leak` | A third offline, until the leak restores finality | 108 in 0.2.0 |
| `floods/old-votes` | 5,000 valid votes a slot for old blocks | 116 |
| `floods/stale-forks` | Valid blocks on forks from old blocks | 102 |
| `floods/equivocations` | Conflicting blocks and votes of 20% of the stake | 129 |
| `floods/without-finality` | Stale forks and old votes of 40%, for 20 epochs without finality | 146 |
| `floods/unknown-blocks` | Unknown parents, 10 MiB payloads of unknown blocks, future messages | 135 |
| `floods/requests` | False statuses, unread responses, a connection flood | 152 |
| `floods/http-clients` | 4,000 clients that retry against a backfilling joiner | 123 |
| `floods/stalling-clients` | 10,000 light clients, and 12,000 clients that stall the largest requests and responses, with 10 MiB payloads | 203 to 223 in three runs |

In those three runs of `floods/stalling-clients`, none of 790,000 requests of light clients lost its connection or
timed out. Their p99 was 263 to 350 ms in the median slot, and up to 3.0 s in the worst.

**`floods/combined` fails its memory check.** It sends eight floods of peers, 12,000 hostile HTTP clients and 10,000
light clients to one validator node, with 2 s slots and 10 MiB payloads. That node peaks at 295 MiB, and a node that
gets only the floods of peers at 216. The run passes every other check on 8 cores. Four cores cannot run its 14 processes
([journal](bounds.md)).

## Attacks on fork choice

These [simulator](../docs/simulator.md) families run for 8 epochs. In all but `baseline` there are 8,192 validators, of which the adversary has
just under a third. Each row is `cassowary simulate --family FAMILY --count 40`. Reorgs and flips are per node.

| Family | Epochs with late finality | Longest delay | Honest blocks orphaned | Reorgs per 1,000 slots | Full-to-empty flips per 1,000 slots |
| --- | --- | --- | --- | --- | --- |
| `baseline` | 0 of 440 | None | 0 of 10,240 | 0 | 0 |
| `balancing` | 0 of 440 | None | 37 of 6,803 | 98 | 0 |
| `ex-ante` | 4 of 440 | 1 epoch | 1,484 of 6,823 | 197 | 77 |
| `flapping` | 0 of 440 | None | 0 of 6,801 | 0 | 0 |

- **Balancing** does not delay finality. The adversary splits the nodes with two blocks, and before each later slot
  shows its saved votes to the losing side. The next honest proposer's boost ends most splits, and each costs the
  adversary a slashed validator.
- **Ex-ante reorgs** delay finality by one epoch in about 1% of epochs, and orphan 22% of the honest blocks. With a third
  of the stake, two slots of the adversary's votes nearly tie with one slot of honest votes, and two proposals in a row
  outweigh the 40% boost. The flips come from the adversary's blocks, which extend empty branches.
- **Flapping**: payloads arrive within 0.3 s of the PTC deadline, links have up to 0.5 s of jitter, and a third of the
  votes and PTC votes are 0.5 to 2 slots late. A PTC majority reported 3,710 payloads missing. A flip of such a payload
  fails the run.

On real processes, `cassowary devnet --scenario scenarios/flapping.toml` had no flip and no reorg on any of 12 nodes in
one run of 1,000 slots. 488 payloads were revealed around the deadline, and the empty branch won in 281 slots.

These are two specific strategies, not a bound on what an adversary can do.

In `stall`, 43 of 128 validators are offline for 352 epochs. The inactivity leak restores finality after 291. A node
holds at most 16 states and 168 KiB of votes meanwhile. The run takes about 40 s.
