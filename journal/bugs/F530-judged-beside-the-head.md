# F530: A follower diverged after a reorganization

A contract read `BLOCKHASH(NUMBER - 1)`. After a reorganization, an EthereumJS follower skipped a valid block and every later one, without a warning.

**Cause.** The connector kept the client's head on the old branch until the new one was longer. EthereumJS reads `BLOCKHASH` from its canonical chain, computed another state root, and answered `INVALID`.

**Fix.** A block's parent becomes the head before the client judges it. Below the client's finalized block, a lookup shows that the parent is canonical. Eight payloads with another parent give a warning.

**Tests.** The model client rejects a block beside its canonical chain, which failed the seeded runs and `reorganization_executes_each_block_of_the_new_branch_on_the_clients_head`. The contract of `interop/wallet.ts` reads `BLOCKHASH`.
