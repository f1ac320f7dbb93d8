# K41: a peer without keys makes the head thread read from disk

The project's own documents listed it. While finality stalls, a vote, bid, seal or payload can name a block that is no longer in memory. The head thread read that
block and its table pages before any signature check, for up to 256 messages in a turn. A request for blocks cost the pages of 65 ancestor searches, and a status those of 64 leaves.

## Fix

[disk-jobs.md](../disk-jobs.md) names the fix: let a lookup suspend its message. It needed no change to each lookup, because every such message can already wait for an unknown block.

- While a peer's message is validated, a block that would need a read is unknown. The message joins the queue of early messages, with its limits and shares.
- A disk job reads the block, which also leaves its table entries in memory. Its end releases the message, as an import does.
- The job that serves blocks now also finds them.
- The same job looks up a status's leaves that would need a read. The first version took them as held, and an independent test noted that a repair can have dropped one.

A budget of reads for each slot was the other option. It was not built: attackers could use it up, and honest votes for an old block would then be dropped.

The head thread still reads the pages of two roots for a block or a status, of which a turn has one, and states within the regeneration budgets of each slot.

Cost: a message for an old block waits for one job. A node that is not current reads at once, as before.

Test: `no_step_uses_a_disk_for_a_peer_that_names_old_blocks_during_a_stall`, which counts the calls of the disk. No script on processes exists for this bug.
