# Reads on demand

**Problem.** With shares, a node stores a 64th of the old blocks and payloads, or none. Release 0.5.3 answered 410 for a payload after 27 hours, so a reader had to find another node, and by default none had it.
Every node should answer for all of them, within 1 s for a block and 2 s plus 0.4 s a MB for a payload, without delaying the head.

**Design.** A route that finds a record without its bytes passes the item to the history service and waits. A sans-IO queue shares fetches and divides them among client addresses. The request tracker
downloads from the connected holders, while the network dials further ones. The route then repeats its read with the result, so a fetched answer and a stored one come from the same code.

| Question | Chosen | Not chosen, on paper unless it says otherwise |
| --- | --- | --- |
| Where the cache is | Memory, as a pool of the process's budget | Files would hold more of a Zipf distribution, but each needs checksums, and their writes and directory syncs share a disk with the head's fsync. The store itself would let clients fill the disk, and make peers rely on data that leaves again |
| Who holds a payload during a slow download | The response, charged to the API's request memory, which evicts slow clients | Reading each piece from the cache pins nothing, but a few concurrent 10 MiB reads would evict each other and cut responses short |
| The timeout | 4 s, or 8 s while pieces arrive. The fetch outlasts it by 5 s | One timeout of 8 s exceeds that of common HTTP clients when no holder exists. One of 4 s refuses a 10 MiB payload that meets its target |
| Budgets | Counts of fetches and waiting reads. The tracker's window bounds the bytes, by the link's queueing delay | A fixed byte rate is too high for a slow link, and wastes a fast one |
| Sequential readers | A read continues the run of any recent read of its address up to four slots earlier. The window doubles the run's length | One position for each address: the light client's concurrent requests, and other clients behind its proxy, would reset it |
| Peers that claim no share of the segment | Asked after 1 s, or at once for recent slots | Asking them first costs a round trip for each refusal |

**A wrong guess.** The first version restarted a stalled fetch, so that peers that had refused it were asked again. The tracker calls a fetch stalled after 250 ms without a piece, so on a slow link a restart
would have dropped the pieces of a large payload again and again. A stalled fetch now only forgets its refusals.

## Measurements

`scenarios/links/old-reads.toml`: 12 readers on home links in five regions, 10 holders of half of the segments each, payloads of 130 KB at the median, stand-in signatures. A development build ran
all 48 processes on four cores of a machine that was otherwise overloaded. Each row is one run. No read failed.

| Load of each reader | Block, cold | Block, Zipf | Payload, cold | Payload, Zipf |
| --- | --- | --- | --- | --- |
| 3 reads a second: median, p99 in ms | 65, 343 | 31, 279 | 76, 360 | 66, 407 |
| One of each kind in 17 s, so that the connections to holders close in between | 89, 278 | | 125, 370 | |

An earlier run of the first row had a p99 of 338 and 296 ms for blocks. Its payload range began 20 slots before the first archived one, so 18 reads rightly got 410.

With 10 holders, a reader often has one as a peer, and some cold reads hit what the Zipf reads had cached. In a large network nearly every cold read dials, so expect a median near these p99s. No holder was hostile, and no payload had several MB.

The light client read 673 payloads with 108 MB in order through one reader in 6.8 s, with 389 hits of read-ahead. The payloads compress to half, so that is about 63% of the 100 Mbit/s link. It was not run without read-ahead.

**Head latency is not resolved to 5 ms.** The machine's load moved the p99 of all nodes by up to 55 ms between phases. The readers' excess over the validators of the same phase cancels most of that:

| Block to head, readers less validators: median, p99 in ms | Before the reads | During them |
| --- | --- | --- |
| 3 reads a second | 5.0, 5.7 | 6.1, 12.0 |
| Control: the second row's load in both phases | 8.5, 9.5 | 7.5, 11.4 |

A reader's PSS rose from 37 to 65 MiB, which is the full cache. In the simulator's `reads` family, 24 seeds compared 44,000 fetched items with the ledger among 819 forged responses, without a violation.
