# F706: The connector lowered the client's finalized block to genesis

The check `connector_lowers_finalized_block_after_client_kill` found it. After a kill in a reorganization, EthereumJS answered `SYNCING` to an update, and dropped that block from its chain.

**Cause.** The connector then named the parent, with the same result, and never sent the block again. It also ignored a finalized block beyond the client's head.
After the loss of its state directory, it moved the head back to the finalized block to judge the later ones again.

**Fix.** After a refused update, attempts alternate between sending the last blocks again and moving the head back, never before the client's finalized block. A block of the client's canonical chain is valid without a verdict.
Only an unknown block counts as "nothing finalized"; before, any error did.

**Cost.** One more update for each connection, and one lookup for each reorganization. A client that has lost the state of its finalized block needs an empty database.

**Tests.** `machine/tests/repairs.rs`, `only_an_unknown_block_means_that_the_client_has_finalized_none`. The seeded test's client has these faults, and refused updates are checked too.

`interop/execution_faults.py` gave both real clients 70 faults each: kills, lost state directories, power losses and full disks. No check of a finalized block failed.
EthereumJS needed an empty database after 1 of 14 power losses: it was catching up, and lost the state of its finalized block. ethrex needed one after all 6 of the first run, since it does not sync the metadata of a new database,
and after none of 8 once the test did that.
