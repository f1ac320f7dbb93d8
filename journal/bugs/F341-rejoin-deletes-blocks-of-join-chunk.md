# F341: A rejoin deleted the finalized blocks that waited for their join chunk

An independent test of the operator's tools found it, with default options. No peer had the chunk of a node's join. After a restart with a newer `--checkpoint`, 126 blocks and 115 payloads that it had served got 503.

**Cause.** The history could store a chunk only from its start, or as a suffix that reached its end. Other blocks waited in `chain/`, which a jump empties.

**First fix.** A suffix for each chunk that was finalized to its end. It left out a node that rejoined within its join's chunk, since a suffix that is cut off would have reported later blocks as skipped.

**Fix.** A [part](../history-parts.md) has a first and a last slot. Every finalized block is archived at once, and a jump archives the rest first.

**Test.** `rejoin_without_peers_keeps_every_finalized_block_since_the_join`, whose second case was the expected failure.
