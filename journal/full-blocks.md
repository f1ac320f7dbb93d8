# Full blocks with a large registry

## Problem

Blocks that are full of operations had met the targets of 5 ms to the head and 7 ms to the full head only with 4,096 validators.

## Measured

`scenarios/ledger/full-blocks-large.toml`, one run for each size: a release build, 6 nodes and a builder on 4 reserved cores of a busy host. Each cell is the median of 36 samples, in ms.
One of the six deposit blocks at 300,000 was empty.

| Block | To head, 300,000 | To full head | To head, 1,000,000 | To full head |
| --- | --- | --- | --- | --- |
| No operation | 2.7 | **8.8** | 4.1 | **9.7** |
| 32 transfers | 3.6 | **10.7** | **5.2** | **10.6** |
| 64 deposits | **5.2** | **10.3** | 4.8 | **12.5** |
| 1,024 exits of adjacent validators | 4.1 | **9.9** | **8.4** | **11.0** |

The full head misses without operations too; [its path](vote-jobs.md) does not depend on the block's contents. The p99 to the head is 12 to 22 ms in every row.

## Profile

A follower's head thread at 1,000,000, in ms a block, averaged over such a run of an earlier build:

| Step | CPU time |
| --- | --- |
| The proposer's signature and the RANDAO reveal, in one check | 1.4 |
| The state transition: weighing 31,000 votes 0.3, the remaining signatures 0.4, operations 0.06, the roots 0.2 | 1.1 |
| Fork choice counts the previous slot's votes, nearly all in cache misses | 0.7 |
| Storing the block, and selecting and reporting the head | About 0.7 |

That is 3.9 ms, against a bound of 3. Five nodes receive the block at once on four cores, so one of them waits for a core, and the second hop adds another check. The averaged profile does not explain
the 8.4 ms of the exits, and that run was not repeated.

With 470,000 accounts and 2,000,000 validators, `ledger_cost` takes 1.2 ms for a block, 2.7 with 30 transfers to new accounts, and 6.4 with 1,024 scattered exits. Those exits copy and hash nearly all 488 chunks of flags,
which is 1.4 ms of hashing alone.

| Option | Verdict |
| --- | --- |
| Keep the votes that the duty head has counted late in the previous slot, instead of undoing them | Not built. It would save the 0.7 ms, but fork choice would need a second state for its view slot |
| Set the exit flags in the epoch transition | Not built. It changes the rules of version 2, and [every read of a status](ledger-state.md#measurements) |
