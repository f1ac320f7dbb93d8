# F320: the loss of a block's record header can cost intact payloads

This was the rest of [F300](F300-rejoin-loses-dropped-payloads.md) and [F322](F322-restart-drops-unarchived-payloads.md). It needed more than one flipped bit in the header.

| Symptom | Cause |
| --- | --- |
| A start with a newer `--checkpoint` lost that block's payload, as in 4 of 4 runs on processes. | A record behind a damaged header could be one that a builder had embedded. Only the block's bid verified it, and the block arrived after the jump had removed the log. |
| A restart between the block's finality and the arrival of its chunk lost the unarchived payloads up to it. | Only that record linked the finalized chain to the earlier blocks. |

## Fix

Payloads are no longer in the log, and nothing copies them: see [the payload store](../payload-store.md). Copying the unverified payload had been rejected, because the history could then have served a forged one.

Tests, with both copies of the header lost: `payload_of_a_damaged_block_is_kept_across_a_jump_of_the_anchor`, `unarchived_payloads_before_a_lost_header_survive_a_restart`.
