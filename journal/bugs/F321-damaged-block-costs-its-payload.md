# F321: a damaged finalized block costs its intact payload

A review of the code around [F299](F299-finality-overtakes-dropped-payloads.md) found it, as did an independent test of the operator's tools. A block's record was damaged on a running archive during a stall. After finality, the node lacked that block's payload, which no peer retained.

**Cause.** The archive found a payload through its block's record, although it verifies the payload against the chunk.

**Fix.** It finds the payload by slot in the chain store's table.

**Test.** `payload_of_a_damaged_finalized_block_is_archived`.

**Rerun** on processes: release 0.5.2 lost that payload in 3 of 3 runs, and the fix in none of 4.
