# Review of assumptions and structure

The code was read against the sources of `ssz_types`, the Beacon API's route definitions, Linux's rules
for fsync, and the protocol's requirements, by a model that had written none of it. Neither the simulator
nor the fault runs had found the first two mismatches: one needs two threads, the other a kill between
two calls together with a lost data directory.

## Mismatches that were fixed

| Assumption | Fact | Change |
| --- | --- | --- |
| One thread writes the chain store. | A history worker also calls `reclaim_space`. It removed a state file that the head thread was writing, since that enters the index only after its sync. The next finality record named the file as its base, the previous base was removed, and the finalized state was gone at the next start. | A lock around state files; reclaiming skips them while it is held. The test fails without it. |
| `update_head` never reports new finality after a forwarded message; `poll` does. | It does if a block before the head records it, as when a late payload connects two blocks. The floor in the keys directory followed only at the next `poll`. | Both paths raise the floor. The test saw epoch 2 reported over a floor of epoch 0. |
| A failed fsync is harmless because the node stops. | Linux reports the error once and marks the pages clean (Rebello et al., "Can Applications Recover from fsync Failures?"). Another thread could sync successfully before the stop, and the restarted process would read the pages from the cache and report them as durable. | A failure is permanent for its directory, and drops the file's cached pages. The first part has a test; the second has not run against a failing device. |
| A file can be written through one descriptor and synced through a later one. | The error is lost if the inode is evicted in between. | Payload files stay open until their sync. |
| `sync_all` makes a new key file durable. | Its directory entry is not. `network.toml` was not synced at all, and the builder's key file overwrote an existing one. | One reader and one writer for JSON key files, in place of three each. |
| `node_key` is durable if it can be read. | Not after a kill between write and sync. | It is synced at each start. |
| `path::absolute` shows whether the keys are inside the data directory. | It resolves neither links nor `..`. | Existing ancestors are canonicalized. |
| `generate` and `devnet` share a cache. | `--history-slots N` meant N + 1 slots in the first, so the second never found its result. | One meaning, one progress display, one parser of `SLOTS\|all`. |
| Too many validator ids are a 400; media types are lower case. | The Beacon API says 414; HTTP ignores their case. | Both follow the specification. |

`redb` had no caller and is removed, with two unused functions.

### A second reading of the API

Against `ethereum/beacon-APIs` at 03779f5, Altair's `sync-protocol.md`, and the behaviour of hyper and tokio.

| Assumption | Fact | Change |
| --- | --- | --- |
| Unknown query keys are harmless. | With `broadcast_validation=consensus_and_equivocation`, the envelope of an equivocation must not be broadcast. | It gets 400. |
| Only routes with an SSZ form read `Accept`. | Any route should answer 406. | The JSON-only routes do. |
| `Accept` is one line, and a wildcard means JSON. | Lines form one list, the most specific range counts, and an empty header accepts anything. | One parser follows those rules, and responses have `Vary`. |
| The `POST` form of `validators` is optional. | It is part of the route, and the only way to name more than 64. | Added. |
| `updates` caps `count`. | A large one overflowed first, and got 400. | It is capped first. |
| A client that closes its sending side has left. | hyper then drops the response, unless `half_close` is set. | Set. |
| An HTTP/1.0 event stream is rare. | It is not for a proxy that speaks 1.0, and it kept hyper's buffers. | It is written without hyper too. |
| A JSON error is short. | `serde_json` quotes the whole value, with escapes of up to six bytes for one. | Long bodies are checked for such bytes first. |

The follower's validation and the light-client containers had no mismatch. These differences stay, and
`docs/api.md` states them: a dropped bid gets 200, only two states are served, and `updates` is never partial.

## Checked, without a finding

- The state's field positions, each row of the table of history checks, and the write order of payloads,
  finality and signing records.
- Removed files that return after a power loss, in each store; torn and reordered unsynced writes; the
  sync of recovered data after a kill.
- `ssz_types` checks vector lengths in JSON too, so a server cannot send a light client a short committee.
- Yamux's window assertion and its stream limit, which closes the connection; the swarm's limit of
  negotiating streams; noise's message size. The gossipsub settings were not compared with its source
  again. A second reading found two mismatches with yamux ([live-path.md](live-path.md#what-the-libraries-really-do)).

## Left as it is

Three further findings, on `EIO`, `mkdir` and the chain log's lock, were fixed later (`disk-damage.md`).

| Finding | Why |
| --- | --- |
| `updates` leaves out a period that provably has none, although the Beacon API asks for consecutive periods. | Stopping at the gap would be a short list, which clients read as the end. |
| `YAMUX_FRAME_BYTES` was chosen so that two frames fill one noise message of 64,511 bytes. The relay's record headers came later, and two frames now take 64,520. | Noise continues in its next message, so it costs at most one short message per flush. The measured rates are those of this value. |
| Four stores frame and checksum their records in their own way, and two keep two copies. | The layouts differ, so one implementation means new stored formats. |
| `generate` beside `devnet --generate-only`. | Both are a few lines over one function. The first needs no valid scenario; the second exports for other hosts. |
| Three test modules spell out a `NetworkConfig`. | Sharing nine lines would put test code into `types`. The other tests use `ChainBuilder`. |

## Structure, read a second time

A model that had written none of the code followed a block, a vote and a chunk with `docs/architecture.md`, and scanned for repeated lines,
repeated names, unused items and dependencies, and calls that can panic. Matching lines found almost only boilerplate. The real
duplicates were written in other words, and showed as equal names or equal constants.

| Finding | Change |
| --- | --- |
| The vote pools and fork choice each had a trimmed bitmap with the same operations and encoding. The state aligned aggregation bits a third time. | One `PositionSet` in `types`, with the pools' property test extended to the rest |
| The state had its own Merkle level loop. | `merkleize_from_height` in `types` |
| The clock tolerance was defined for blocks and again for votes. Fork choice stated the cap of 8 votes, and nothing read that constant. | One definition of each |
| Eleven files spelled out `chain`, `history`, `genesis.ssz` or `network.toml`. | Constants in `storage` and `types` |
| The fork-choice benchmark lived in the command line crate and parsed `/proc` itself. | It is in `testnet` with the others, and uses `procfs`. |
| `state::builder` built test chains; everywhere else a builder makes payloads. | `chain_builder` |
| `genesis --boot-node` accepted any text, and every node then refused the network file. | It is parsed first. The test fails without that. |
| Names such as `Crowd`, `Tally` and `has_victim`; `iterate_*` beside `iter_*` | Renamed |

These had no finding:

- The crates depend only downwards. `protocol` and the crates below it name no clock, thread or unseeded generator.
- Each `expect` and `assert` outside tests guards a constant or a length that the code itself chose. The `clamp`, `%`, `range` and
  `split_to` calls that looked reachable from input were traced to their bounds. Plain indexing was read in the state's codecs and
  block processing, the chunk verifier and the history store, and not elsewhere.
- A scan finds an assertion or a checking helper in every test. None is ignored, and none bounds a wall time except by a timeout against hanging.
- Nineteen extreme values for `devnet` and `bench` flags gave an error or a valid run, and no panic.

| Left as it is | Why |
| --- | --- |
| `run_node` has about 100 lines. | It wires up the threads in order, without a branch. |
| `backfill/scheduler.rs` has 514 lines; no other file has 500. | It is one state machine, and its peers, selection and inventory are already apart. |
| Backfill's inventory is a third bit set. | It holds item indices and supports removal, so it shares only the loop over a word. |
| Stream wrappers repeat the three methods of `AsyncWrite`. | A macro or a dependency would save 15 lines each. |
| `GLOBAL_TOPICS` exists twice. | One list is the subscriptions; the other is the relay's wire numbering, with `PayloadHeader` for `Payload`. |
| About seven public functions have callers only in tests. | They inspect or set up state across a crate or module boundary. |
| One chain file with another version number is read as damaged; two are refused. | The preamble has no checksum, and a flipped bit must not stop the node. A new format must reach two files before it writes a record. |

## Files as people save them

Each file was rewritten with other line ends, scripts, spacing and typing mistakes, and given to the
command that reads it.

| File | Variants | Same result | Refused | Other |
| --- | --- | --- | --- | --- |
| `node.toml` | 28 | 19 | 6 | 3 change the text of `data_dir`, which then names another directory |
| `network.toml` | 27 | 19 | 8 | |
| A scenario | 29 | 15 | 13 | An empty file ran the default scenario, since every key is optional. It is now refused |
| `validator_keys.json` | 17 | 11 | 6 | |
| `public_keys.json` | 17 | 11 | 6 | |

None crashed, and each refusal names a key, a value or a position. JSON key files may now start with a
byte order mark, as TOML files already could.

A later pass compared the parsed values of 165 variants of `node.toml`, `network.toml` and four scenarios.
None was misread: 109 gave the same values, 54 were refused, and two that lacked an optional key got its default.

## The changes since 0.1.0, read by a second model

These findings are model-labelled. A model that wrote none of the code read the changes from 92f858b to
31b5fae for wrong answers, lost data, panics and unbounded memory. It found no bug. The probes below ran
once each, and are not in the test suite.

| Probe | Result |
| --- | --- |
| A `Chain` whose scratch file fails reads, flips bits, or tears writes with a full disk: 24 runs of 1,405 blocks with an old fork | Failed writes changed no view. A failed read gave an error before any differing view, and a restart restored the expected one. |
| `spilling_changes_no_head_weight_or_digest` with 30,000 seeds | No difference |
| The simulator's `damage`, `crash` and `rollback` families, 40 seeds each from 9,100,000 | No violation |
| 944 API requests with boundary and malformed values, on a BLS node | No panic and no status 500 |
| The child of each of 235 blocks, by `parent_root` | All as expected |
| 20 head requests sent during a pause of 6 s | All answered with status 503 |

The simulator's rule for damaged preambles, `crash-loop`, `restart-wiped` and `disks` are stricter than
before; these scenarios were read and not run. Three checks allow more than they did:

| Check | Difference |
| --- | --- |
| The send window's link test | It requires 90% utilization and bounds the p99 delay, where it required 95.2% and bounded the maximum. It covers ten links instead of one. The former link still meets the former limits, with 96.1% and 7.3 ms. |
| The refusal of another format version | It changes two files, because one is read as damage. |
| `inactivity-leak` | The same epoch is expected, with 16 more slots to finalize it. `fault-testing.md` shows that the former demand was unreachable. |

Two costs were left as they are. A header search and `consensus_and_equivocation` sort all unfinalized
blocks under the store's read lock, for each request. One unreadable block in a payload file's table or end
empties that whole file at the next append, and peers must then supply its payloads again.

## A block, a vote and a chunk, read a third time

These findings are model-labelled. A model that had written none of the code followed the three paths, and read the
peer manager, the status exchange and the commands `light-client`, `history`, `builder` and `fork-choice`. The stores,
the backfill scheduler and the bitfield codec were not read again. [gossipsub.md](gossipsub.md) has the same model's reading of libp2p, which found
a panic on peer input.

| Finding | Change |
| --- | --- |
| "The outbound half stays" counted the direction of a connection. A peer could dial, close, and accept the redial. In the test, 200 such identities evicted every honest peer. | Only peers that the node selected itself count, and a redial inherits that. At least 8 stay. The relay's random providers come from the same peers. |
| A response's list of bodies was decoded before its length was checked. Empty bodies take 8 times their encoding. | Each list has a limit that is checked first. |
| The library defaulted to 12 and 40 peers, and the node to 16 and 48. The factor of three was written twice. | Two constants in `limits.rs`. The bootstrap model keeps 12 and 40, the values of its recorded runs. |
| `run_node` had 98 lines. | Logging, the API's channels and the wait for an anchor are functions. |

The import path, the vote pools, the payload transfers, the chunk verifier and the history server had no wrong answer or panic. Of 117 pairs of repeated lines, the 25
largest are imports, field lists, signatures and three options that two commands share.

| Left as it is | Why |
| --- | --- |
| New identities can evict every peer outside the selected half: a peer that closes its connection returns as a lost peer, and then ranks above any score. | A healed partition depends on the same rule, and the node cannot tell the two apart. |
| The address book has no quota for one source, so an attacker who keeps the node short of peers also gains its selections over time. | Quotas by IP prefix do not fit networks with hundreds of nodes on one host. |
