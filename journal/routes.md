# Routes that delayed the head or each other

## Problem

Only records and light-client updates had been timed. Other routes held the head thread, blocked the async
workers or filled the one queue of read tasks. `bench routes` now loads one route at a fixed arrival rate, and
reports the head's latency and that of three *other routes* (status, bootstrap and a small envelope) beside it.

## Changes

The node has 4 of 8 idle vCPUs, 300,000 validators and 150,016 slots. "Before" is the optimized dev profile; "after"
was the same in that and in release. Each figure is the worse of two runs, except that the first two
"before" had one. Latencies are p50/p99 in ms, and a refusal is infinite. The queue for each route is in every
"after", and was not measured alone.

| Load | Change | Before | After |
| --- | --- | --- | --- |
| `builder/parents` of two slots, 2,000/s | A shared answer for each slot | 187/s | All, 7/48 |
| `validators/{pubkey}`, 2,000/s | Binary search in a lazily built index | 148/s at 14 ms of CPU; most other requests refused | All, at 0.23 ms; others 0.5/8.5 |
| 250 clients of blocks | An envelope is charged by its stored length, not 30 MiB; routes take turns | Others 53/infinite | Others 0.4/40 |
| Uniform records, 10,000/s, every read 1 ms | `RWF_NOWAIT` inline, else 63 disk threads | 710/s; others 170/413 | All, 8/69; others 2/42 |
| `debug/fork_choice`, 2/s, after 2,400 slots without finality | Each spilled epoch is decoded once; the API reads the bids | Head p99 98 (idle 11) | 11 (idle 15) |
| Unverified slots | They go straight to the history thread | | Not measured; the head thread has no part in it |

Later repetitions agreed, with worse tails in the slow-disk row (others 61 ms; the head's worst sample 12.2 ms
against 5.8 idle) and the blocks row (others 55 ms).

The fork-choice row is one run with 1,024 validators on a loaded machine, too noisy to resolve 5 ms. The slow
disk was a preloaded library that delayed each `pread` of the API and failed each cached read. A record takes
about five reads, so 63 threads allow about 12,000 a second; they cost about 15 MiB.

Sending every record to a thread would be simpler, but a hand-over costs as much as a cached read. With the
inline attempt, `bench serve` gave 83,781, 85,954 and 82,749 records a second, alternating with 71,467, 81,100 and 84,870 for
release 0.3.0. `bench routes --rate 80000` reached only 60,202, with the node's cores 77% busy; its clients and
the proposer shared the other four.

## What the benchmark found

- With 1,000,000 validators, `checkpoint` always answered 503: it was charged 40 bytes a validator, and needs 24.
- The first lookup by key sorts the registry: 70 ms, or 560 ms with 1,000,000 validators. Sorting by a cached prefix first (248bde7) took
  670 ms on another machine, and was removed.
- At the reference size, with a cold cache and 100 uniform requests a second, no route raised the head's p50 by
  more than 1 ms, or the worst of its ten samples by more than 4.7 ms. With 1,000,000 validators those were 2.8 and 6.7 ms.
- The slowest routes remain an epoch's `committees` (24 ms of CPU, or 74 with 1,000,000 validators) and a page of
  2,048 `validators` (13 ms). The pacing of `debug/*` gives them a p99 of up to 1.8 s.

## Records at a fixed rate

The rest of this entry was measured in the optimized dev profile, with 1,080,000 slots unless stated. The virtual machine shared its host:
between runs, the idle head latency varied by a factor of two, and the CPU time of a record from 30 to 57 µs.

I expected the node to limit the rate. At 69,375 records a second (release, 150,016 slots) it used 2.3 of its 4 cores, and its profile was flat: 46% kernel,
and no function of its own above 3%. The clients, which parsed and hashed every answer, were the limit. They now compare a repeated
record with the one that they verified. That alone gave 79,954 of 80,000; it is a correction of the benchmark and no gain of the node.

Six runs on the last build gave 76,350, 79,973, 78,897, 60,688, 79,965 and 57,223. The rate holds while a record costs up to about 40 µs.
The p99 target of 10 ms is missed: it was 34 to 294 ms in the three best of these runs, and 9 to 41 ms in five earlier ones.

## Time slices

A load that filled the cores added about 6 ms to the p99 of block to head. Niceness sets only a share. Under Linux's
scheduler, a woken thread preempts a running one only if its time slice is shorter, and the tick here is 4 ms. A block wakes two threads in turn.
Each cell is the worst of 100 blocks in ms, in one run; idle, it was 1.6 to 3.4.

| Slice of the head and network threads; of the API's | 80,000 records a second | `sync_committees` at saturation |
| --- | --- | --- |
| 2.8; 2.8 ms, the default | 8.3 | 6.4 |
| 0.6; 2.8 | 4.3 | 5.4 |
| 2; 2.8 | 4.9 | 2.6 |
| 2.8; 10 | 6.9 | 6.7 |
| 75% of the default; the default (kept) | 3.6, 2.8, 6.5, 5.2 | 2.7 |

A share of the default works with any number of cores. Two runs of 300 blocks had a p99 of 5.3 and 9.1 ms, against 4.9 and 1.9 idle,
so the limit of 5 ms more is not always met. I had also suspected `malloc_trim`, which locked the head thread's arena every 200 ms, but the first row
was already without it. `SCHED_IDLE` was not tried: it would starve a reveal on a busy host.

## Submissions, streams and commands

p50/p99 in ms, one run each. Submissions arrive at 100 a second with payloads of 128 KiB. The second column has 8,704 slots.

| | 300,000 validators | 1,000,000 |
| --- | --- | --- |
| Bid; envelope | 1.1/5.7; 1.3/4.0 | 1.1/23; 1.3/4.5 |
| Sealed payload; key | 1.2/2.6; 1.3/8.2 | 1.2/8.6; 1.4/20 |
| With 10 MiB, 4 a second: envelope; sealed payload; key | 44/103; 16/23; 0.8/64 | |
| A head event to 128 streams; to 10,000 | ; 44/95 | 1.4/2.4; |
| `checkpoint export` | 17/21 | 45/48 |
| `light-client --slot`; 8,192 records | 6/9; 387/415 | 7/7; 501/514 |
| `history verify` | 2,620/2,884 | 324/338 |
| `genesis`; `keys generate`; `keys install`, medians | 912; 478; 1,114 | 4,520; 1,515; 5,165 |

Two reads were improved, against the figures above. A page of 2,048 `validators` is serialized without JSON trees: 4.6 ms of CPU time, from 13.
The index by key sorts 32-bit hashes: the first lookup among 1,000,000 takes 100 ms, from 317 on this machine. An epoch's `committees` still takes 16 to 75 ms.
Removing the copies of a submitted envelope saved 19 MiB of peak memory, and no measurable time.

## Release 0.6.0 against 0.5.3

Three alternating pairs at 80,000 records a second, for 7 s each, on 8 reserved cores of a busy host. The new release had 1,080,000 slots, and the old one only 150,016, which favours its caches.

| | Records a second | p99, ms | CPU µs a record | `bench serve`, once |
| --- | --- | --- | --- | --- |
| 0.6.0 | 79,615; 73,368; 79,416 | 62; refusals; 104 | 41; 44; 43 | 92,212 a second, p99 2.8 ms |
| 0.5.3 | 79,942; 67,589; 79,987 | 90; refusals; 20 | 40; 46; 39 | 89,972, p99 2.9 ms |

Both miss the p99 of 10 ms here, although 0.5.3 has met it on an idle machine. At 41 µs, 80,000 records take 82% of four cores, so a pause of the host builds a queue that drains slowly.
With 128 requests in flight instead of a fixed rate, the p99 is under 3 ms.
