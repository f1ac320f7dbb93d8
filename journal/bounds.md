# Bounds under floods, and what fuzzing found

## Problem

A node must stay within 256 MiB and vote on time, whatever peers and clients do. Every queue had a
named limit, but no test had attacked a real process with *valid* messages. `hostile/live` follows the
chain with a real node and signs for its own stake. All runs have 300,000 validators, two honest nodes
and 600 ms slots, on a 32-vCPU machine whose load average from other work was 40 to 200. Each figure is
one run, and the first five changes below were measured only together.

## Findings

| Flood | Before | After |
| --- | --- | --- |
| Old votes | 106 and 118 of 192 votes on time, finality late, heads apart; 386 ms of CPU a slot | No violation; 101 ms |
| Equivocations | 171 and 179 of 192 on time; 197 MiB; 459 ms | No violation; 145 MiB; 192 ms |
| Stale forks and old votes without finality | 264 and 518 of 640 on time | 573 and 579; with scaled budgets, 596 and 600, then no violation in a second run |
| 4,000 HTTP clients | 261 and 253 MiB | 202 MiB, before the API's buffer handling was rewritten for event streams too |
| Unknown blocks; false statuses and unread requests | 140 and 163 MiB, no violation | |

| Cause | Change |
| --- | --- |
| The lane was first in, first out, and one peer kept 7,000 votes in it. Blocks waited for slots. Statuses did too, so every peer's clock looked slow and the clock guard stopped signing. | The backlog serves each peer's blocks, each peer's votes and all other events in rotation. Strict priority would let a block flood starve votes. |
| Each old block has its own shuffling, the cache holds five, and a miss was not charged: 30,485 shuffles in 192 slots. | A miss is charged to the gossip budget unless it is the head's shuffling. Fork choice applies groups in committee order. |
| Evidence was searched for and verified although the slashing pool was full. | No search without capacity. |
| The pool kept 256 KiB of conflicting votes a slot for 8 epochs (42 MB after 6), and fork choice kept every expired group until finality. | Both keep the 16 largest groups of a slot after the vote window. |
| A block that a status, vote or child names was exempt from the proposal limit, and each stale fork has its own proposers. Valid blocks had no limit. | An allowance, described below. |
| The regeneration budgets were sized for 12 s slots: 1,024 replayed slots fill a 600 ms one. | They shrink with the slot duration and the validator count. |
| hyper keeps its buffers for an idle connection, and any number of requests waited for two read tasks. | Beyond 1,024 connections the socket is taken back from hyper between requests. At most 512 requests wait. |

The failing run with scaled budgets had 99% of its votes on time until slot 582, when the host's load
average reached 200. The node's CPU time stayed near 120 ms a slot, so it was waiting for a core.

The first stale-fork flood passed because it was weak: it built on its own rejected blocks, and 12,605
of its blocks had an unknown parent. Once it held and served them, a node imported 6,738 blocks in 640
slots.

## Floods of peers and clients together

`floods/combined` missed the 256 MiB limit. Each row is one run at a load average of 60 to 330, and peaks
depend on which transients coincide. Both nodes met the check of timely votes in every run.

| | Node with peers' floods, MiB | Node with clients too, MiB |
| --- | --- | --- |
| First run | 246 | 305 |
| The first four changes below | 211 | 293 |
| All five (kept) | 212 | 307 |
| All five, and `MALLOC_ARENA_MAX=2` | 197 | 272 |

| Seen at the heap's peak, with `heaptrack` | Change |
| --- | --- |
| 45 MiB of responses with 10 MiB payloads, built in one batch before the network could refuse them | A batch ends after a large response, and a payload is encoded in the buffer that read it. |
| 17 MiB for the relay's table of 32,768 messages, which doubles when removals leave tombstones | 28,672 messages, at which it rehashes in place |
| 20 MiB of votes where the pool counted 11, since each set reserved four aggregates | The first reserves one. |
| By reading: a waiting payload was copied before the eviction that it caused | It is copied afterwards. |
| 48 MiB of gossip awaiting a verdict, while the profiler slowed the head thread | 4 MiB of blocks for each peer. No gain was visible in the peak. |

What remains is a sum of budgets that are each in use: about 60 MiB for the API, 24 of pending messages,
up to 37 of states, 20 of payloads in the relay and 15 of votes, beside 21 of code and the arenas' free pages.
Fewer arenas do not suffice, and would make the head thread share a lock with the API's. The API's request
budget cannot shrink much, because one JSON envelope is charged 40 MiB. One budget for peers and clients
was the likely fix, and is described next.

## One budget

On QUIC the scenario still failed. At the heap's peak, `heaptrack` showed 41 MiB of fetched responses, 22 of
pending messages, 21 of one upload and 17 of frames. Each row is one run of the optimized dev profile.

| | Node with peers' floods, MiB | Node with clients too, MiB |
| --- | --- | --- |
| Separate limits (8 idle vCPUs) | 228 | 292 |
| Five pools shrink to a guarantee above a resident size of 160 MiB (32 loaded vCPUs) | 192 | 280 |
| The same, idle | 190 | 273 |
| Also no quoted strings and a lower mmap threshold: idle; loaded | 181; 182 | 246; 266 |
| Also bodies above 11 MiB only within the budget (kept): idle; loaded, twice | 182; 191, 180 | 238; 251, 252 |

The guess that the pools alone would suffice was wrong. `smaps` at the peak showed two mappings of 20 MiB and
4 to 5 MiB in the arena of each of seven blocking threads. By reading, one mapping was `serde_json`'s error,
which quotes a string of the wrong type in full. Such a string is now refused before parsing, and above the budget
glibc's mmap threshold falls from 1 MiB to 64 KiB. These two were measured only together. The arenas shrank by
only about 1 MiB each, so most of the gain is probably the first.

| Option | Why not |
| --- | --- |
| A ledger to which every pool charges its bytes | It misses the arenas' free pages and every transient, about a third of the peak. |
| Smaller fixed limits | Catch-up would always run with 2 fetches, to pay for an attack that is rare. |
| A thread that samples memory | Another timer. A pool reads `/proc/self/statm` only when it would pass its guarantee. |

The bound is measured and not proven: gossip that awaits a verdict, queued frames and backfill do not shrink.
The margin is about 4 MiB. The flood's uploads declare 20 MiB and are now refused early; a flood of 11 MiB uploads
was not tried, and would probably use up that margin.

### Margin

A sampling `malloc` hook, which unlike `heaptrack` does not slow the head thread, listed the live blocks at each peak. At 258 MiB they had about 150.
The steady part is near 190 MiB resident: 140 in use, over 20 of code, and partly used pages. Copies of 10 MiB payloads make the peaks.

| Copy | Change |
| --- | --- |
| The API decoded a submitted envelope and hashed it in one piece (17.5 MiB) | It verifies the body in place, piece by piece. |
| The head thread decoded the same envelope and encoded it again (20 MiB, by reading) | It imports the bytes. |
| A ciphertext was copied before its decryption (5 MiB) | Its buffer is reused unless it is shared. |
| A client's download in JSON (30 MiB, by reading) was exempt as the largest request | Over the budget it gets 503. SSZ is served. |

Each figure is one run on 8 vCPUs. The first is a release build, and the others have about 4 MiB more code.

| | Median, MiB | Peak, MiB |
| --- | --- | --- |
| Before; the same with the hook | | 235; 258 |
| The first two changes, and instead of `malloc_trim` an allocator that returns the pages of each freed block of 16 KiB or more | | 250 |
| All four, that allocator, and `malloc_trim` when over the budget | 187 | 217 |
| All four, with the system's allocator and `malloc_trim` when over the budget (kept) | 194, 195 | 228, 230 |

My guess that large free blocks were the waste was mostly wrong. The allocator (25b652d) gains 11 MiB for 60 lines of unsafe code. The light clients' median
p99 was 1,262 and 1,288 ms with it and 538 without, but 2,560 in a later run without it on a busier host, so that cost is uncertain.
The last two changes were measured only together with a smaller page of validators.

The flood peer that sends large payloads reached 5.6 to 9.5 GB, because it built them faster than its network thread split them, and the channel
between the two holds 1,024 commands. It now queues 16 and peaks at 364 MiB. Its network thread was runnable for 129 of 129 s, so it still sends all that it
can. Its count of published payloads fell from 63 to 27 a second. The old count included those that were queued or discarded, and the
bytes that reached the attacked node were not compared.

## Fork blocks

These options were compared on paper; only the last was built.

| Option | Why not |
| --- | --- |
| A fixed cap on held blocks | Fork choice cannot evict, so an attacker who fills it locks out the honest branch for good. |
| A cap for each proposer | A fifth of the validators are 60,000 proposers. |
| A rate limit on all but two blocks of a slot | An attacker fills the current slot first, and the honest block is refused. |
| The same, exempting blocks on the head's proposer schedule (chosen) | An honest branch is slowed only if it forked two epochs ago and an attacker has also used up the allowance. |

That last case can delay convergence after a heal beyond two slots; [fork-allowance.md](fork-allowance.md) removes it. Memory without finality still grows,
at a bounded rate.

## No finality

The first run of 266 epochs took a joiner to 264 MiB, of which `malloc_stats` showed 98 MiB in use: the
rest was free memory in glibc's arenas. A later build, with pinned thresholds (`small-node.md`) and the
relay, used 154 MiB. A follower grew by 4 to 5.5 KB a block. `unfinalized-memory.md` describes how that
was reduced.

With 33.6% of the stake offline, the leak restored finality in epoch 517, at 160 MiB. The formula gives
511 epochs for an effective balance to fall from 32 to 31. With 40% it would take about 3,100. A second
run, in which 33.4% of the weight was offline, finalized in epoch 414 at 133 MiB. Finality is then
intermittent, because the leak stops as soon as two thirds are barely online.

## History after an anchor jump

A chunk of the unfinished period has no branch, so after a restart from a much later checkpoint it was
reported as verified but had no proof. Withdrawing it would break P3. Proving it against a checkpoint in
the stored chunks fails when the old anchor's epoch starts after its chunk ends. The store now keeps the
old anchor in a file until backfill links the chunk, and writes it before the new anchor.

Pruning blocks beyond `--history-slots` would also take back verified slots, so they stay. The space of
a withdrawn chunk is reused: a chunk has one encoding, so its replacement fits exactly.

## Fuzzing

The 14 targets of `docs/fuzzing.md` found no failure. The decoders already had tests that change every
byte, and all defects above were costs of valid input, which a fuzzer with 128 validators does not
measure. The `node` target runs under 60 scripts a second and was still gaining edges when it stopped,
so it is the one to run longer. Line coverage was not measured.

On commit 95cb73af, all 30 targets ran for 60 s each without a failure. `history-service` and `stored-chain` reached under 500 executions.

The first runs took 3 to 7 minutes each, nine of them for `node` and two for `history-service`, on a loaded 32-vCPU
Zen 5 virtual machine. Edges are libFuzzer's `cov`, which includes dependencies and the target itself.

| Target | Executions | Edges |
| --- | --- | --- |
| `chunk` | 270,000 | 2,321 |
| `period` | 358,000 | 788 |
| `payloads` | 1,469,000 | 1,182 |
| `anchor-file` | 270,000 | 2,145 |
| `state-pieces` | 30,000 | 1,881 |
| `history-service` | 5,200 | 10,746 |
| `node` | 49,000 | 18,892 |
| `relay` | 149,000 | 3,169 |
| `stored-chain` | 4,900 | 6,098 |
| `stored-history` | 7,100 | 6,231 |
| `stored-keys` | 1,661,000 | 843 |
| `api` | 180,000 | 11,188 |
| `history-record` | 438,000 | 2,634 |
| `light-client` | 38,000 | 972 |
