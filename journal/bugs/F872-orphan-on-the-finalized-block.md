# F872: One orphaned block after an idle time halted the execution chain

An independent model-run test found it with ethrex 24. After three epochs without an execution block, or at the launch, the next block was orphaned. `latest` stayed that block, and the client built nothing.

**Cause.** The connector had named the newest block as finalized. The Engine API lets a client answer `VALID` to an update back to that block, and skip it.

**Fix.** A block is named as finalized only once a child of it is justified. The genesis block is never named; the update has the zero hash. Lowering `finalized` for one update would also move the client, but breaks the promise.

**Cost.** While no builder is active, `finalized` is one block behind the last one. A client to which 0.6.0 has named its last block stays exposed until the next one is justified.

**Tests.** `client_that_ignores_an_update_to_its_finalized_block_builds_after_the_only_later_block_is_orphaned`. A quarter of the seeded runs have such a client.
