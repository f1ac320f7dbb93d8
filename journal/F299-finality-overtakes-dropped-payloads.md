# F299: finality overtakes the recovery of dropped payloads

An independent test of the storage fixes stopped an archive during a stall, flipped one bit of its log, and restarted it after the network had finalized. In 6 of 16 flips it lost 21 to 68 intact payloads that no peer retained. Release 0.5.1 has this too. It is open.

**Cause.** A start drops the descendants of a damaged block, and a scan imports their payloads again. Sync can finalize those blocks first, and the scan skips the payloads of finalized blocks. A test of the store confirms that; it was not traced on processes.

Expected to fail: `dropped_payloads_return_although_finality_overtakes_their_scan`.
