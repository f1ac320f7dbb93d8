# F322: a restart drops the unarchived payloads before a damaged block

A review of the code around [F299](F299-finality-overtakes-dropped-payloads.md) found it. A block's record was damaged on a running archive during a stall, and the node was killed when finality resumed. It lost the 42 payloads from its earlier finality to that block, which no peer retained.

**Cause.** The archive cannot build the damaged block's chunk, so the chain store keeps those payloads until a peer delivers it. A start skipped the damaged record, and removed the blocks before it as orphans.

**Fix.** If the record's header identifies an ancestor of the base state, the start lists that block, as the running node did. No replay reads it. A badly damaged header is [F320](F320-lost-header-costs-payloads.md).

**Test.** `unarchived_payloads_before_a_damaged_block_survive_a_restart`.

**Rerun** on processes: release 0.5.2 lost 42 payloads in each of 3 runs, and the fix none in 3.
