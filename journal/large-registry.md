# A registry of millions

## Problem

With 1,000,000 active of 1,740,000 validators, a follower took 296 MiB, 329 at its peak, and block to head had a p99 of 342 ms.

I expected the epoch transition in that tail. The cause was the state cache. One state exceeded its budget, so it evicted the checkpoint states, and the head thread
replayed 256 blocks to regenerate 12 of them. The cache now leaves its oldest state out of the budget, since the others share most of its chunks.

## Options

| Option | Result |
| --- | --- |
| **Compressed chunks** of balances, stakes, owners and activation and exit epochs | All cached states together then take 38 MiB; one plain column takes 15. A word is still read directly. An epoch pays 6 ms to compress the balances and 2.3 ms to expand them |
| Compress only after the last epoch of a skip | No gain, since `update_chunk` compresses what it changes. A leaking period takes 2 s at 300,000 validators, against 0.6 uncompressed |
| Compression in a single pass | No faster. [AVX-512 and one pass over the balances](epoch-transition.md) later removed the cost |
| **States and snapshots are read and written as streams** | No buffer of a whole state |
| **Vote weights of 16 bits; a key index of 3.4 bytes a key** | Fork choice takes 20 MiB at two million, and the index 7 |
| **Finality frees old shufflings and balance lists, and trims the heap** | The trim alone returns 10 MiB |
| Exited validators' keys in a mapped file | Not built. It saves 46 MiB at two million, but reading a key could then fail, or return damaged bytes |
| Reward masks of 4 bits in the monitor | Not built. The monitor's rewards and shuffling add 30 MiB to a node with keys |

## Measured

Single runs of the development profile on a busy machine, with 6 nodes and slots of 2 or 3 s.

| A follower | PSS, MiB | Peak, MiB |
| --- | --- | --- |
| Stand-in, 1,740,000 registered: before; after the cache, the columns and the streams | 296; 218 | 329; 242 |
| BLS, 1,000,000 registered | 178 to 185 | |
| BLS, 1,000,000 active of 2,030,000 | **260 to 270** | 296 |

The last row misses the target of 256. Keys take 93 MiB of it, their hints 46, states 38, fork choice 20, shufflings 12 to 16 and the key index 7, which sum to about 220.
Block to head took 4.5 ms at the median and 38 at the p99 there.

A later run of 44 slots with 4 nodes gave 255 MiB, and 289 at the peak. `heaptrack` of that follower's restart divides the heap's peak of 241 MiB:

| Part | MiB |
| --- | --- |
| Keys; hints; their index | 95; 46; 7 |
| Cached states: compressed columns; plain ones | 20; 25 |
| Shufflings | 19 |
| Fork choice: latest votes; weights | 16; 4 |

Only the 46 MiB of exited keys are a large part that no slot reads. They stay in memory: a slashing or a repeated deposit in a block needs such a key, so the state transition would have to read a file,
check it, and fail without calling the block invalid. Chunks that all states share would also have to be replaced as their validators exit.

## Many keys, and restarts

`find_key_offset` took 31% of the CPU time of a node with 330,000 keys. With a table indexed by validator, that node's slot fell from 208 to 256 ms to 137 to 154.

A start loaded its anchor twice, and loading keys was quadratic. Its replay also checked the proofs of possession of all deposits again, 180 ms an epoch under heavy churn.
A stored block may hold an invalid proof, which changes the state, so a replay cannot simply skip them. It assumes that they are valid, compares the last state root, and checks them only if that differs.

## A second profile

A follower of 1,000,000 active of 2,030,000 validators ran for 120 slots of 2 s, through 51,000 exits, a partition and an upgrade. Its heap grew from 228 to 250 MiB, and `heaptrack` showed why: [the states of its start](bugs/F950-start-states-stay-in-memory.md) were never freed.

The three builds ran side by side, three times. Cells are the larger of two followers.

| Build | Highest PSS, MiB | Peak RSS, of a limit of 507 |
| --- | --- | --- |
| 0.6.0, release, which stays at version 2 | 272; 269; 271 | 297; 296; 297 |
| bbe4e4de, release | 277; 271; 274 | 308; 299; 300 |
| 42e3dc51, dev profile | 258; 258; 258 | 295; 294; 294 |

| Change, in single runs of the dev profile | Anonymous PSS in slot 115, MiB |
| --- | --- |
| Before | 268 |
| The start's states are freed | 251 |
| Also, version 3's recorded weights are compressed. Each changed weight took a chunk of 4 KB in each cached state | 249 |

That is 2 MiB above the target of 256, and about 210 MiB below the limit. The heap has keys of 92 MiB, their hints 46, the latest votes 15, three shufflings 11, the key index 6, one or two lists of weights of 4 each, and about 45 of states. I estimate that the allocator's
free pages and the stacks add 15. The keys of exited validators remain the only large part that could go, for the reasons above.
