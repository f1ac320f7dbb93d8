# The connector to an execution client

**Problem.** Nothing executed payloads. A prototype of 200 lines reached one block hash with two clients, and showed that clients trust their consensus layer: both
accepted an invented withdrawal, a timestamp 31 years ahead and a replayed payload. Followers must also agree with each other, over releases, restarts and clients.

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| Shape of the machine | A handler for each event (reorganization, restart, retry); one comparison | Each poll compares the derived chain with what the client is known to have. Any failed call forgets the latter, and a search by block number finds it again. An empty client, a killed one and a reorganization are then one case. |
| Trust in the node | A light client's proof of finality; the node's word | The word, for three roots only. A proof needs a trusted root and a trust period, and cannot cover the head. Blocks and payloads are verified, and the finalized range comes from records, since a lagging node answers a request by slot from its own fork. |
| `prev_randao` | A hash of the parent's root; a mix of the reveals | The mix. Records alone would give the first, at half of a late follower's requests, but a proposer can grind a root through its graffiti. |
| Payload format | Leave out the derived fields; the standard container | The container, which other builders can produce with existing libraries. |
| Block hash | Leave it to the client; compute it | Compute it. A client may answer by the hash for a block that it has built, which other followers lack. |
| Prague's requests | Require none; carry them | Carry them. Otherwise one transaction to a system contract makes every built block break the rules. |
| Where a network fixes the rules | A chain parameter; a file | `execution.toml`. Validity is no consensus rule, and 0.5.3 refuses further keys in `network.toml`. The initial mix commits to it, so a misconfigured follower executes nothing instead of a part. |
| Store | One JSON file with thinned checkpoints; a frame for each block | Frames. After a thinned checkpoint a pruning client would have to judge old invalid payloads again, and cannot. |
| JWT | alloy's feature; `hmac` and `base64` | The latter, in four lines. The feature adds seven crates and rebuilds the TLS library. |

## An error must not be reachable

Since only `INVALID` skips, any payload that makes a client answer with an error halts all of its followers. So the rules also cover what the Engine API lets a client refuse as a bad
parameter (long `extra_data`, unordered requests), the smallest body limit, and the block number, by which a client may look up the parent. 177 blocks that pass the rules, with malformed transactions
and extreme gas and fee fields, all got `INVALID` from both ethrex 24 and EthereumJS 0.10.5. No other client was available.

## What the tests found

- The seeded model found a livelock. A client deferred a block on a side chain, the retry replayed that block's ancestors, and their `VALID` erased the count of deferrals.
- It also found that a deferring client cannot judge an old invalid payload after the state directory is lost. Skipping by the client's finalized chain would solve that, but would store a wrong skip if that client's database
  is of another fork. It stalls, and says what to do.
- EthereumJS answers `SYNCING` to any block of over 200 transactions, until it is named as the head. Waiting alone never ends, so the second deferral names it. A block of 301 then passed with `--sync full`. With `--sync none` it never does.
- EthereumJS adds fields to `engine_getPayloadV4`, which alloy's decoder refuses.
- Wrong guess: EthereumJS could build the long run. It takes 46 ms for each transaction, inside the call that starts a build, so a pool of 150 missed every slot. ethrex builds instead.
- Of 20 planted bugs, 16 failed a test at first. The other four, all about a node or a client on another fork, got tests.
