# The epoch transition with compressed balances

## Problem

[Compressed balances](large-registry.md) took an epoch from 2.4 to 5 ms at 300,000 validators, and a leaking period from 0.6 to 2 s. With 1,000,000 active of 2,030,000, a joiner's replay took 115 ms an epoch,
in one thread. An epoch decompressed the balances three or four times, and compressed them two or three times, with scalar code.

## Changes

Medians of `transition_cost` and `ledger_cost` in ms, one run for each row, on reserved cores of a busy machine. The first row is from earlier runs.

| Change, on top of the rows above | Epoch at 300,000 | Leaking period | Epoch at 1,000,000 of 2,000,000 |
| --- | --- | --- | --- |
| Before | 4.7 to 6.0 | 1,900 to 2,200 | |
| AVX-512 for the three filters and the loops over validators; inactivity penalties in the pass of the rewards | 3.1 | 466 | |
| The proposers' and the sync committee's rewards in that pass too. They had left over half of the chunks plain | 2.4 | 443 | 25.7, 28.6 |
| That pass also finds the chunks that no hysteresis can change; prefetching; one visit for a validator's three flags | | | 19.0 |
| An epoch's deposits are looked up table by table. Three runs | 1.5 to 1.8 | 312 to 325 | 15.5 to 17.3 |
| Release 0.5.3, alternating with the last row | 1.7 to 1.9 | 410 to 447 | |

The compressed form is the same, so a cached state still adds 1.5 MB across an epoch at 300,000. A CPU without AVX-512 keeps the scalar filters, and runs them once an epoch. It was not timed.

| Option | Result |
| --- | --- |
| Leave the balances plain during a skip | Not built. With one pass and AVX-512 a leak is faster than it was without compression, and 16 MB stay free |
| Prefetch the next two chunks | I expected cache misses to be half of the pass. It took 8.5 ms before and 8.6 after, on a host whose noise is larger than that difference. Kept for the hashing and the other passes, where it was not timed alone |
| Look up 250 deposits together, and keep 3 bits of the hash in each entry | The lookups fell from 9% of the profile to 6%. The wall time did not resolve it |
| Run the pass on all cores | Not built. It saves no CPU time, which limits a shared host, and would spread the chunks over the allocator's arenas |

## What remains at 1,000,000 of 2,000,000

| Part | Measured, ms | Bound |
| --- | --- | --- |
| The pass over 3,900 chunks | 8.6 | About 2: it reads and writes 6 MB, and reads 6 MB of weights and flags. The profile is flat: decompression, clearing and copying buffers, compression and the allocator each take 3 to 6% of the epoch and its root |
| Expanding the flags twice, and recounting the weights | 3.3 | |
| Churn, deposits, withdrawals and the stake index | 5.6 | |
| The root after it | 17.9 to 18.6 | 11: 500,000 hashes of 22 ns, which the state's format fixes |

A live node does both late in the slot before the epoch's first block. Forward sync hashes on all cores.

## Against release 0.5.3

With the stand-in, a block takes 402 to 418 µs, against 334 to 380 in alternating runs and 420 to 470 in that release's documents. The difference was not profiled.
Since then, keys have moved from one array to chunks that branches share, which an open registry needs, and each read of a key follows one more pointer. In `signature_cost`, summing a key takes 4 to 11 ns
against 1 to 4, and one verification 29 to 48 ns against 16. Under BLS, a key takes 0.40 to 0.44 µs against 0.37 to 0.38, since its x coordinate is converted at each use, which saves 72 MiB. The other ranges overlap, or the new release is faster.
