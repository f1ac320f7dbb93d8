# Forward sync on all cores

## Problem

Release 0.3.0 imported a response of 256 blocks in one call on the head thread. Under BLS that was 36 blocks a second, and the thread
was away for 7 s or more, after which the node took itself for paused. Every block's largest signature check, the sum of about 9,375 keys,
ran twice: in the state transition, and again when its votes entered the pools.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| Skip signatures up to a checkpoint that the blocks finalize | Finality rests on those signatures. |
| A pipeline of worker threads with completions as events | The head thread would be free, but the simulator would need an order for the completions, and the chain a state for blocks in between. |
| Fork and join inside one `poll` | The results are pure functions of the blocks, so the simulator stays deterministic. Responsiveness comes from short steps. |

The head thread runs the transitions, which depend on each other, and only records each signature's signers and message. The pool hashes the
blocks, verifies one batch for each block, hashes the balances after an epoch, and computes the next shuffle. The valid prefix is kept. The
first invalid block takes the ordinary path, which names the cause.

## Results

`cassowary bench sync`, and with `--signatures bls --history-slots 3072`: one node on four cores of an 8-core AMD EPYC VM, 300,000 validators.
The rate and the longest step are those of the second half. `--node-binary` ran 0.3.0.

| Build | Stand-in, blocks/s | BLS, blocks/s | Longest step under BLS |
| --- | --- | --- | --- |
| 0.3.0 | 1,547 | 35, on a loaded machine | 8.0 s |
| Parallel verification, fixed steps, no pooling of finalized blocks' votes | 2,854 | 195 | 0.85 s |
| Also timed steps, overlapped key lookups, included votes verified once | not run alone | 219 | 0.43 s |

The changes of each row were measured only together. In a profile of the middle row, the comparison of keys in the cache had 11% of all CPU
time, since each lookup waited for its own cache miss, and the pools' second check 6%, on the head thread.

Three alternating runs, while one or two other cores generated a chain:

| Build | Stand-in, blocks/s | BLS, blocks/s | Longest step, stand-in and BLS | `history verify`, BLS, 8 cores |
| --- | --- | --- | --- | --- |
| 0.3.0 | 1,328; 1,143; 1,260 | 38; 33; 43 | 0.27 s and 8.5 s | 6.1; 6.2; 6.4 s |
| New | 2,412; 2,606; 2,313 | 227; 225; 253 | 0.09 s and 0.44 s | 1.4; 1.1; 1.2 s |

## Fixed steps were a wrong guess

Steps of 32 blocks under BLS looked short. But the first 32 blocks touch every key, and validating 300,000 keys takes about 24 CPU seconds.
A step now starts at one block, at most doubles, and aims at 200 ms of measured time. That also removed the special case for the scheme.

## Roofline

With the stand-in scheme the head thread is the limit: 0.3 ms a block, or 3,300 blocks a second. It goes to counting votes (28%), the epoch
transition (18%), and storing the block and adding it to the tree (18%). Under BLS the cores are: a block takes about 17 ms of CPU time, mostly
field arithmetic for the key sums and six or more pairings. The first seconds of a process also fill the key cache, so 2,943 blocks take 16 to 17 s in all.

## The cold key cache

From the process's start, the rate was under 200 blocks a second. Most of a key's 80 µs was its subgroup check. [signatures.md](signatures.md) had kept that for a crafted genesis, but such a genesis can
also hold keys that cancel each other, since nodes verify no proof of possession. `genesis` and `keys install` check both, so the cache now only decompresses.

Checking each sum of keys instead was written and dropped: by estimate it adds 60 µs to every gossip vote, which costs 140 µs in a batch.

| Build, three alternating runs | 2,943 blocks from the start, s | Blocks a second | CPU s |
| --- | --- | --- | --- |
| Before | 16.0; 17.5; 17.4 | 184; 168; 169 | 60; 66; 65 |
| After | 12.4; 13.5; 13.0 | 237; 218; 226 | 46; 50; 48 |
