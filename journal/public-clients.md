# Light clients and builders outside loopback

A light client exited when its one node restarted and hung on a stale one, no client spoke HTTPS, and a builder could
publish only random bytes.

| Decision | Alternative, and why it lost |
| --- | --- |
| The saved state is one finalized root. | Saving the follower's two committees needs a 50 KB format, to save one request that any server can prove. |
| A response's timeout doubles after each round of all servers. | A timeout without progress lets one trickling server hold the client for ever. |
| `--slot` first asks for the record alone, and follows the chain only if that fails while a bootstrap exists. | My first version always bootstrapped. An existing test caught that a backfilling node then never learnt which slot was wanted. |
| A builder counts its own payloads on each branch that it bids on, by walking the chain of payload hashes. | Advancing on a reveal or on the next block needs a rollback for each kind of reorg. With the count, a reorg is only another branch. |
| An exported checkpoint has no public keys: 3 MB instead of 18 at 300,000 validators. | With keys, the largest registry would exceed the API's request memory. A node without the genesis file takes the state from peers. |
| The HTTP client uses its library's default TLS provider. | The one that QUIC uses is deprecated there, and every client in the process would have had to install it first. |

The Python builder was written from the same knowledge as the documented layouts, so it shows that they are right, and not that they
are enough for a stranger. The WebAssembly build needed a portable batch hash, and has 441 KB.

A builder stores nothing, so one that restarts between its bid and its reveal loses that slot, and its operator has to skip
the payloads that the chain already has.
