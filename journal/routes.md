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

Submissions and event streams are not in the benchmark.
