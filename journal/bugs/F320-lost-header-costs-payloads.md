# F320: the loss of a block's record header can cost intact payloads

This is the rest of [F300](F300-rejoin-loses-dropped-payloads.md) and [F322](F322-restart-drops-unarchived-payloads.md), whose tests found it. It needs more than one flipped bit in the header. Release 0.5.2 has it too. It is open.

| Symptom | Cause | Expected to fail |
| --- | --- | --- |
| A start with a newer `--checkpoint` loses that block's payload, as in 4 of 4 runs on processes. | A record behind a damaged header can be one that a builder has embedded. Only the block's bid verifies it, and the block arrives after the jump has removed the log. | `payload_of_a_damaged_block_is_kept_across_a_jump_of_the_anchor` |
| A restart between the block's finality and the arrival of its chunk loses the unarchived payloads up to it. | Only that record links the finalized chain to the earlier blocks. | `unarchived_payloads_before_a_lost_header_survive_a_restart` |

No fix has been built. Copying the unverified payload was rejected: an arriving chunk checks only a kept payload's block root, so the history could serve a forged one. A safe fix has to keep the log's segments until the chunk arrives.
