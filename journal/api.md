# Serving clients without touching the head

## Problem

One node answers 10,000 light clients each slot and 50,000 history records a second on 4 cores, to
clients that may be slow or hostile, and none of it may delay the head thread. All figures here come
from a 32-core AMD EPYC virtual machine that other builds and tests kept at a load average of 18 to 75.

## Isolation

| Choice | Rejected | Why |
| --- | --- | --- |
| The head thread publishes an `ArcSwap` status | A `watch` channel | A reader that is descheduled inside `watch`'s read lock blocks the writer. A task that mirrors the channel would wake on every vote batch. |
| Fork-choice dumps are paced, and waiters share the next answer | A timed cache | A cached answer can predate its request, and so contradict a status that the client has just read. |
| The API verifies bids and envelopes first | Passing bytes to the head thread | Any client could make that thread hash 10 MiB per request. A valid payload is hashed twice instead. |
| hyper's connection builder under axum's router | `axum::serve` | It has no connection limit and no header or write timeout. The write deadline ends only at a flush: one that restarts on progress lets a client read a byte at a time. |
| Two response budgets that refuse at once | One budget to wait for (first version) | A waiting response held a read task, so a few unread payloads blocked every header and bootstrap request. Found by reading the code. |

Connections leave 4,096 file descriptors to the node, because a node that cannot open a file stops.
The first rule, half of the limit, allowed only 8,333 event streams under a hard limit of 20,000.

## Many light clients

A single-threaded Python client on loopback, against a node of a running devnet:

| | Result |
| --- | --- |
| Connecting, with the standard library's listen backlog of 128 | 5.5 s for 8,000 |
| Connecting, with a backlog of 8,192 requested | 0.48 s for 10,000 |
| 10,000 `finality_update` requests at once | all answered in 0.15 to 0.18 s, 0.3 CPU seconds |
| One event to 10,000 subscribers | the last has it after 51 to 89 ms |
| Memory | 13 KiB a connection, mostly hyper's two buffers |

## History records

`cassowary bench serve --holders 1 --seconds 4`: 1,080,000 slots, Zipf exponent 1, records of 5.4 KB.
The target allows 80 µs of CPU per record. Runs alternate.

| | CPU µs per record | Records a second | Peak RSS |
| --- | --- | --- | --- |
| Encode every answer | 99, 102, 94 | 21,300, 32,100, 28,200 | 203 MiB |
| Cache 2,048 encoded answers (kept) | 92, 91, 83 | 33,700, 31,500, 29,000 | 223 MiB |

This misses the target. The guess that JSON would dominate was wrong: string escaping is 4 to 6% of
the profile, so a hand-written encoder was not built. With the cache, a request that hits costs 24 µs,
which is the HTTP floor here, and a uniform one costs 152 µs. The cache gains only 11% because the
slots that it holds were the cheap ones. The cost is the history reader's chunk index: its cache holds
512 of 4,219 chunks, and a miss reads 17 KB, decodes it and hashes 255 nodes. Without the answer cache, a
history of 200,000 slots, where most indices are cached, gave 44,000 to 51,000 records a second at 67
to 73 µs. `malloc` and `free` take about 15% of the profile.

### A compact chunk index

| Option | Memory for 4,219 chunks | Outcome |
| --- | --- | --- |
| Cache every full index | 150 MB | Not built: too large |
| Store the tree's upper levels on disk | None | Not built: it changes the stored format |
| Keep row offsets and the top four levels; read the 16 roots below them for each proof | About 11 MB | Kept |

A record now takes four reads instead of one, and 15 more hashes. That raises its cost with a cached
index from 15 to 17 µs, and removes the misses. Alternating runs at a load average of 150 to 214:

| | CPU µs per record | Records a second | Peak MiB |
| --- | --- | --- | --- |
| 512 full indices | 67, 58, 50 | 21,900, 16,200, 17,200 | 158 to 173 |
| Compact indices, and API threads at niceness 5 | 43, 42, 40 | 27,600, 15,000, 16,700 | 136 to 157 |

Six later pairs at a load average of 42 to 57, with the connection change below too, gave 68 to 76 µs
against 36 to 46, and 18,100 to 33,800 records a second against 18,500 to 49,800. The rate follows the
share of the machine that the benchmark gets, and no idle machine was available. `nice -n -20` changed
nothing, probably because the kernel's autogroups divide the CPUs by session first.

The profile is now flat: 50% kernel (sockets and page cache), about 10% `malloc` and `free`, 5% hashing
and 4% JSON escaping. Merging the two reads of block roots and another allocator are untried.

## Memory per connection

`bench head` showed that 10,000 clients broke the 256 MiB limit, through hyper's two 8 KiB buffers.

| Design | Peak MiB with pollers, then streams | CPU µs per cached record |
| --- | --- | --- |
| hyper owns the connection throughout | 279, 335 | 17, 22, 18 |
| hyper owns it only during a request; event streams are written without it (kept) | 171 to 214, 192 to 220 | 16, 16, 17 |

Commit c82a46d has a third design, which releases the buffers only above 1,024 connections, through
hyper's graceful shutdown. It dropped pipelined requests and kept the buffers of event streams. The
guess that a new hyper connection per request would be too slow for busy clients was wrong.

One broadcast channel woke every subscriber for every event. There is now one per set of topics. Its
gain was not measured by itself.

## Slow uploads

A request reserved its declared length before it sent a byte, so two silent ones held the 32 MiB budget
for 15 s while a reveal waited. Charging for received bytes alone lets a client send and then stall. A
signature covers the whole envelope, so it cannot authenticate the start of one. Evicting the largest
upload would pick the honest one among 250 slightly smaller ones. The oldest is evicted instead: to
displace a reveal, a client must send 16 MiB while the reveal is in transit.

That budget is now part of the one below.

## One memory budget

Each limit held by itself, but their sum did not: an unfinished request holds over 16 KiB, and 12,288
connections can have one. The JSON of a 10 MiB payload also took 70 MiB on its way, in each of two tasks.
The flood `stalling-clients` mixes incomplete 16 KiB heads, unread responses of every size, and complete
and stalled 20 MiB uploads. Peak RSS of a joiner with 12,000 of them and 10,000 light clients, on a chain
where a quarter of the payloads have 10 MiB:

| | Peak MiB | Pollers' p99 in the worst slot |
| --- | --- | --- |
| Separate limits | 416 | 10 s, the client's timeout |
| One budget | 276, 291 | 2.3 s, 2.3 s |
| With heap trimming, and 4 + 5 threads instead of 8 + any number (kept) | 195, 191 | 0.8 s, 1.3 s |

The last two changes were not measured apart. A node with 1,080,000 slots went from 147 to 202 MiB under
20,000 such clients.

| Option | Verdict |
| --- | --- |
| Fewer connections | Not built: 10,000 light clients need them. |
| Make new requests wait for memory | Not built: 1,000 stalled heads would stop the API for 30 s. |
| Leave incomplete heads in the kernel, with `MSG_PEEK` | Not built: a stalled body or an unread response holds the same buffers. |
| Evict the oldest connection | Not built: 1,000 cheap connections would evict a reveal in transit. |
| Evict the connection furthest behind a minimum rate (chosen) | Holding memory costs bandwidth. Credit is capped at 1 s, so a burst buys no stall. |

Large responses evict only overdue connections: five honest downloads of 10 MiB would otherwise evict
each other, and none would finish.

Three guesses were wrong:

- That bounding live bytes bounds RSS. With 48 MiB charged, 14 threads each kept about 8 MiB in their
  glibc arena. `malloc_trim` now runs every 200 ms while 32 or more requests are in progress.
- That a readable socket has input. tokio reports every new connection as readable, so 10,000 pollers
  that connected early were charged, and evicted each other. The first bytes are now read before the charge.
- That only slow clients are evicted. A 40 MiB charge for an upload also hit requests that still waited
  for their admission. They now wait again. One of 64 fast clients still lost its connection in a
  minute of flood; [see below](#failed-requests-of-well-behaved-clients).

## Polling

10,000 pollers cost the node about 39 µs each, including their connection. The profile is 71% kernel:
the loopback delivery of each response and the wake-up of its client, which a remote client would pay
for itself. The node's own code is 18% and the allocator 10%, with no function above 4%; the response
is encoded once a slot. Bypassing hyper and axum could thus save a quarter at most, and was not built.

## The benchmark's client

On 8 cores the rate was limited by the clients, which spent twice the node's CPU on a record, much of it
in `reqwest`'s pool, URL parser and task hand-over. The loads now use a plain keep-alive connection, and
still parse and verify every answer. Alternating runs with 1,080,000 slots on 8 cores that other work
shared, at a load average of 15 to 23. The second binary also has the memory budget.

| Client | Its CPU µs per record | The node's | Thousands of records a second |
| --- | --- | --- | --- |
| `ApiClient` | 74 to 97 | 51 to 63 | 30.6, 39.8, 48.9, 33.3, 35.0, 31.8 |
| Plain connection (kept) | 41 to 53 | 42 to 52 | 66.3, 73.0, 28.9, 63.5, 69.4, 64.3 |

At a load average over 50, with 100,000 slots, the rates were 25,100 to 28,500 and 30,000 to 33,500, and
the node's cost was the same for both. The gain is thus the benchmark's: the node was never the limit,
and probably costs less here only because it sleeps less. An SSZ form of records would
save JSON's share on both sides, but the target is about the JSON route.

## Thread priority

API threads run at niceness 5. With the node on one core, saturated by record requests, 80 blocks a run:

| Niceness | Head p50 in ms | Head p99 in ms |
| --- | --- | --- |
| 0 | 8.5, 4.9 | 24, 16 |
| 5 | 6.4, 5.1 | 28, 16 |

The gain is within the noise, probably because Linux already prefers a thread that mostly sleeps. It is
kept for long imports, which use up that preference. It costs the API CPU share on a crowded host.

The benchmark first measured from the proposer's `block` event, and reported a p50 of 0 ms: a proposer
publishes before it has imported. It now measures from the start of the slot.

## The light client's signature scheme

A server that could name the scheme would name the forgeable one. A sync committee carries the sum of
its keys, and the trusted root proves both. BLS keys do not sum correctly as stand-in keys, or the
reverse, so the bootstrap itself says which scheme the network uses.

Unmodified `@lodestar/light-client` 1.28.1 bootstrapped at slot 64 from a node that had backfilled a
BLS devnet, crossed two periods and followed live finality. Its API package also required `syncnets`
in the node's identity, which the Beacon API marks optional.

## The builder

Failing over from one node to the next costs a timeout per paused node, and a reveal has 3 s. The
builder therefore uses all of its nodes at once. It stores nothing: contents are a function of its key
and the slot, so after a restart it reads the head block and generates that payload again.

## Work that grew with the unfinalized chain

| Route | Work for each request | Now |
| --- | --- | --- |
| `headers?slot=`, `headers?parent_root=`, an envelope with `consensus_and_equivocation` | Sorted all blocks under the store's lock, which an import needs | Two secondary indices |
| Any block route, for a slot over a period before the head | One locked lookup for each block in between | A skip pointer crosses 256 slots |
| `debug/fork_choice`, `debug/beacon/heads` | The head thread copied every block, and the API dropped all but 4,096 | It copies 4,096. `heads` thus omits older leaves. |

Sets of full keys would add about 170 bytes to each unfinalized block, an eighth of its memory. The
indices hold a 4-byte key and the entry's 4-byte index instead, and a reader compares the entry. The
ancestor search still grows, by a step for each 256 slots: a logarithmic one also needs each block's depth.

## Dividing event streams

One address could hold all 10,240 streams. A cap for each address would break a reverse proxy, which is
one address with 10,000 clients. So any address may fill the limit, and then loses its newest stream to
an address that holds at least two fewer. A client with many addresses still gets a share for each.

## Failed requests of well-behaved clients

Up to 441 of 270,000 requests had failed under `stalling-clients`. That run was not reproduced. Logging
each error (`RUST_LOG=cassowary_testnet::devnet::clients=debug`) showed these kinds:

| Error | Cause | Change |
| --- | --- | --- |
| Closed or reset, at once | The flood keeps the connections at their limit, so about 25,000 idle ones a run were evicted. Some of their clients had just sent a request. | Above seven eighths of the limit a response says `Connection: close`, which cannot race. Eviction starts only after 1 s, and only while idle connections and streams fill the server. |
| The same | By reading: a fast upload always has the latest deadline, so a request whose thread was descheduled was evicted before it. | A request that has not yet waited for anything else is evicted last. |
| Timeout | The listen backlog overflowed. Each accept waited for one eviction, and so for a task to be scheduled. | Up to 256 evictions are pending at once. |
| `EADDRNOTAVAIL` | The test: flood and light clients shared the ephemeral ports of 127.0.0.1. | Each connection of the flood has its own source address. |

The three changes to the node were measured only together, with the corrected flood:

| Machine | Server | Failed requests | p99 of the median slot, ms | p99 of the worst slot, s | Idle evictions |
| --- | --- | --- | --- | --- | --- |
| 4 cores, one machine for each | Old | 3, 1, 23 | 189, 190, 191 | 2.0, 1.4, 1.4 | 21,800 to 26,600 |
| | New | 0, 0, 0 | 263, 290, 350 | 3.0, 2.6, 1.9 | 225 to 1,660 |
| 32 loaded cores, side by side | Old | 12, 25, 0 | 287, 212, 224 | 1.7, 1.0, 1.4 | 25,000 to 26,800 |
| | New | 0, 0, 0 | 409, 293, 234 | 1.0, 1.0, 2.3 | 0 to 507 |

The cost is latency under a flood, probably because more pollers reconnect. A client that is short of
ports also suffers more: with the uncorrected flood on 4 cores, 22,500 to 24,200 requests failed against
6,900 to 9,700, nearly all with `EADDRNOTAVAIL`. Under a flood of
silent connections a new client now waits up to 1 s.

The first version evicted whenever the server had been full for 1 s. Under `floods/combined` it was full
of waiting requests, evicted 86,000 idle connections for nothing, and reset about 200 requests. With the
threshold it evicted 7,600 to 12,200 and reset none; 17 and 546 requests timed out, at load averages of 113 and 333.

## A test that waited for one line

`outside_script_…` once failed on a loaded machine. It waited for the progress line `slot 9/40`, but the
launcher prints the slot in which it wakes up. Stopping it for 0.8 s gave `slot 10`, `18` and `26`, after
which the test can only time out. It now waits for any later slot. The original failure left no log, so
this is a race that fits it, and not its proven cause.
