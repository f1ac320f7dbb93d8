# The state archive

## Problem

An explorer needs the validators, balances and committees of any old slot within 2 s. A node held two states, and snapshots for the trust period only.
An old state's root also got 503 for ever, since nothing indexed it.

## Options

A replay costs 2.8 ms a slot with 1,000,000 validators, so 2 s allow about 600 slots after loading a state. An interval of 256 slots leaves room for twice the registry.

| Option | A year at 1,000,000 validators | Result |
| --- | --- | --- |
| A whole snapshot every 8 epochs | 10,266 files of 18 MB: 185 GB, calculated | Not built |
| zstd with the previous encoding as its dictionary | | Not built: balances differ in their low bytes, so they have no long matches, and an omitted zero chunk shifts the rest |
| Each column minus that of an earlier state, as 64-bit words, then zstd | 2.6 MB a file: 27 GB | Chosen |

A chain of differences from neighbour to neighbour would be smallest (1.2 MB against 2.6), but a read would decode all of it. Three levels, 16 times apart, bound a read to three files.
The keys are left out, because the finalized state has all of them. A file has the state of exactly its slot, also a skipped one, so a long gap costs no more than blocks do.

## Measured

A generated history of 9,000 slots with 1,000,000 validators at the churn limit, a development build on two cores: the archive took 24.6 s to build. Sixty requests for random slots, a sixth of them
the worst slot of an interval, had a median of 0.43 s and a maximum of 0.81 s. The node's peak resident memory was 354 MiB.

## Checks

Each replayed block checks its state root. A loaded state's block root must be history's, which covers the whole state if its slot has a block. For a skipped slot
only the file's checksum covers the rest: no header commits to that state.
