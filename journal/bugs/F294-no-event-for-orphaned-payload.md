# F294: the manual implied a `chain_reorg` event for an orphaned payload

An independent test of the core cut off a node that alone got a payload. The next block built on the empty branch, and the node sent no `chain_reorg`. The manual promised one when "the head leaves its branch", and calls full and empty a block's branches.

The event is the Beacon API's, and is about blocks. `docs/api.md` now says so, and how a client learns whether a payload was included. The code is unchanged:

| Option | Why not |
| --- | --- |
| A `chain_reorg` of depth 0 | Clients conclude from the event that `old_head_block` is orphaned, and it is not |
| A `head_v2` event for the old block as empty | It would report a head that the node never selected, and after a wait an outdated one |
