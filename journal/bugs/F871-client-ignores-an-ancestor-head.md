# F871: A client that ignores an update to an ancestor cannot build after a reorganization (open)

An independent model-run test found it, with a proxy before EthereumJS. Earlier revisions of the Engine API let a client skip an update to any ancestor of its head; the current one permits that only before the finalized block.
If the winning branch has no execution block yet, such a client keeps the orphaned head and builds nothing, until another builder's block arrives.

**Why it is open.** Only a sibling moves such a client, and only a client can compute a sibling's state root. Executing a spare sibling of every block in advance would double the work, and show users a block of no chain.
The warning now names the cause and the remedy, an empty database, and the manual names the requirement.

**Test.** `client_that_ignores_an_update_to_an_ancestor_builds_after_a_reorganization`.
