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

- EthereumJS answers `SYNCING` to any block of over 200 transactions. Commit 3c91cd01 named such a block as the head to have it executed, which worked with `--sync full`, after the seeded model had found a livelock in it.
  A tester then saw an invalid block as `latest` ([F531](bugs/F531-unjudged-head.md)), so it is gone.
- Wrong guess: a reorganization need not show an older head in between. Judging beside the head gave a false `INVALID` ([F530](bugs/F530-judged-beside-the-head.md)). The model had accepted any known parent, so 5,000 seeds missed it.
- A pruning client cannot judge an old invalid payload after the state directory is lost. Skipping by the client's finalized chain would store a wrong skip if that client's database
  is of another fork, so the node first has to prove that it is not ([F535](bugs/F535-lost-state-beside-pruning-client.md)).
- Killed during an update, EthereumJS listed a block without its state, and answered `SYNCING` to it for good. A refused update now ends the next search below that block. 7 of 122 random kills then hit this case, and all recovered.
- EthereumJS adds fields to `engine_getPayloadV4`, which alloy's decoder refuses.
- Wrong guess: EthereumJS could build the long run. It takes 46 ms for each transaction, inside the call that starts a build, so a pool of 150 missed every slot. ethrex builds instead.
- Of 20 planted bugs, 16 failed a test at first. The other four, all about a node or a client on another fork, got tests.

## Branches, blobs and forks

| Question | Options | Choice and reason |
| --- | --- | --- |
| Which branch gets a bid | Both; the node's head; the one that the next proposer extends | The last two. Both moved `latest` back and forth ([F536](bugs/F536-building-moves-the-head.md)). I first built only on the node's head, and the test with real clients found no reorganization: without a PTC majority that head is empty while the proposer extends the payload, so the minority built nothing. |
| A blob transaction in the pool | Accept it without its blob; take the client's first, empty block; a genesis without blobs | The genesis. The first would tell contracts that data is available, and the second depends on the client. `target` must be 1: with 0, Osaka's formula divides by `max`. |
| Recognizing Osaka | Retry after -38005; call an opcode of Osaka; `eth_config` | The last. A retry does not keep a follower with another fork out, and a call needs a state, which a killed client can lack. |

## Time

For blocks of 2.7 MB the connector first added 33 ms. In its profile, page faults and unmapping took about half, Keccak 13%, SHA-256 8% and JSON 6%: the node's allocator settings return each large buffer to the kernel.
Keeping the buffers changed the medians of three alternating pairs from 37, 43 and 74 ms to 19, 37 and 35 ms, in a dev build on a loaded host. Both hashes need about 3 ms a MB, and the rest is the node's read and the copies.

The connector now fetches and checks a payload when the node stores it, on a worker thread, and only once. Before, a due fork choice update made it repeat both hashes.
Medians in ms over 9 blocks of 2.9 MB, with release builds, ethrex and 4 reserved cores; the worst block is in brackets:

| Network | Connector | Before | After |
| --- | --- | --- | --- |
| One node, whose head is full as soon as it has the payload; two pairs | Following | 20.6 (40.8), 18.4 (34.8) | 13.7 (25.9), 18.2 (38.8) |
| | Building | 17.5 (22.1), 17.4 (22.5) | 16.9 (19.0), 22.4 (29.4) |
| Six nodes on home links; one pair | Following | 18.3 (34.0) | 10.8 (21.4) |

One node leaves no time to hide the work in, and shows no gain beyond the noise. The floor there is about 11 ms: Keccak takes 7.5 and SHA-256 3.3. The node's read and the copies add the rest. Running the two hashes
side by side would save 3 ms, and is not built. On overloaded cores, a dev build added 71 ms at the median in `execution_run.py --data-bytes 120000`.
