# F225: every start exits on a damaged block that its summary covers

Reading the code for [K28](K28-repair-restores-whole-chain.md) found it, and a test confirmed it. After 2,048 blocks without finality, one block shortly before the justified checkpoint was damaged. Opening the chain then failed.

## Cause

A start from a summary reads no old block until its first head needs the justified state. That error stopped the node, and the next start used the same summary.

## Fix

The start now restores the chain without the summary in that case, which drops the block. Test: `start_drops_a_damaged_block_that_the_summary_covers_and_the_justified_state_needs`.
On processes, release 0.5.0 exited in both of two starts, and the fixed node became current.
