# F299: finality overtakes the recovery of dropped payloads

An independent test of the storage fixes stopped an archive during a stall, flipped one bit of its log, and restarted it after the network had finalized. In 6 of 16 flips it lost 21 to 68 intact payloads that no peer retained. Release 0.5.1 has this too.

**Cause.** A start drops the descendants of a damaged block, and a scan imports their payloads again. Sync or gossip can finalize those blocks first, and the scan skips the payloads of finalized blocks.

**Fix.** Every finality passes through the store's `begin_finality`. If a scan is unfinished then, the store first verifies and copies the dropped payloads of the blocks that it is about to finalize, and syncs them. So the archive never sees such a block without its payload.

Two designs were rejected without a trial. Pausing sync during a scan leaves the race with gossip. Letting the scan import payloads of finalized blocks adds one with the archive and with pruning.

**Tests.** `dropped_payloads_return_although_finality_overtakes_their_scan`, `dropped_payloads_survive_finality_that_arrives_before_their_scan`.

**Rerun** on processes, with 16 damaged block records: release 0.5.2 lost 20 to 51 payloads in 7 runs, and the fix lost none.

**Cost.** The head thread copies those payloads in one step, once after damage. The head does not advance meanwhile.
