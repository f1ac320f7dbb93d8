# The simulator, and what it found

## Problem

The node worked on a quiet devnet, but `sync/` and `import/` had five unit tests, and a real-process run covers one
fault schedule in a minute. The promises are about rare orders of events, so they need many schedules, each
reproducible.

## Design choices

| Question | Options | Choice and reason |
| --- | --- | --- |
| The driver's decisions | Copy `join.rs` and the batching rule, or share them | Shared, as `start::MissingAnchor` and `Node::handle_batch`. The fallback rule changed twice afterwards, and the simulator followed without an edit. |
| Where a run starts | Genesis, or a prebuilt chain | Mostly a prebuilt chain. Genesis needs 128 slots before anything is finalized, and a whole run is about 130. The old part has a block every 7 slots, so that copying the disks is cheap. |
| Transport | Real libp2p on a fake clock, or a model around the real `PeerManager` | The model. Redialling and bans decide P5, and they are sans-IO; gossipsub is not. A partition drops packets where TCP would deliver them late, which is harsher. |
| The adversary | Intercept a real node's messages, or sign from the ledger | The ledger. A real node would serve its withheld blocks through sync. |
| P5 | Compare heads at a fixed time in each slot, or time each disagreement | Time it. A fixed sample sees blocks in flight, and gives a heal between one and two slots. |
| Ground truth | The nodes' verifiers and states, or a separate ledger | The ledger, at the cost of one more transition per block. |

A run costs about 0.85 s of one core for 125 slots of 4 or 5 nodes. The profile is flat: hashing is 20%, `memmove` 8%
and allocation 7%, nearly all in the node's own code, so nothing was tuned. One exception was the checker's ancestor
walk, which was 36% of the `stall` run: jumping a period at a time took that run from 68 to 28 s.

## Bugs in the node

Seeds are those of the commit before each fix; any change to the node or the generator changes a seed's run.

| Found by | Bug | Fix | Test |
| --- | --- | --- | --- |
| `links` 560 | A fetch that timed out excluded its peer for two slots. After a lossy period a node had excluded every peer, and heads differed for over 24 s (P5). | No backoff. Peers whose last fetch timed out share 4 of the 8 fetches. | `peers_whose_fetch_timed_out_…` |
| `join` 157, 197, 267 and 8 more of 120 | A joiner exited after 30 s among peers that lacked its checkpoint. A node that rejoined from its own finality floor had the same exit. | The floor is asked for again, or reached by syncing forward. The operator's checkpoint got the same rule with the mass-join work. | `only_the_operators_checkpoint_…` |
| `byzantine` 274 | An aggregate caused four searches for evidence, and its other offenders were forgotten. Four validators could shield any number. | Offenders wait in a table of 4,096, and each slot searches for four more. | `every_signer_of_an_aggregated_surround_vote_…` |
| `mixed` 13925, 14893 | A status listed 16 leaves. Forty slots without gossip left 17 or 18, and a node that restarted on an empty disk never got the oldest. Heads were equal, but such a block's votes and checkpoints can count. | A status lists 64. Rotating through all leaves would make every node fetch a flood again and again, so a limit stays. | `mixed` 13925 is a fixed seed |
| `mixed` 106831 | An empty answer to a full payload request ended the round, and the peer counted as drained. A restarted node had an old fork with 7 lost payloads. They sorted first, so it opened the gate at slot 764 without having asked for the payloads that led to its peers' head at 795 (P6). The rule was wrong before; a39555f exposed it by reducing a request from 16 payloads to 4. | The round goes on. Only payloads that the peer's status lists as missing are skipped after 4 unavailable ones, so that withheld payloads do not cost a request each. | `peer_that_lacks_a_whole_request_…`, `payloads_that_a_status_lists_…`, a fixed seed |
| `join` 105751 | Announcements went to the 4 peers with the oldest exchange, also those that never answer a status. Beside 12 such peers, 18 of the last 24 announcements went to them, and a payload that one node held took 3 slots to reach all. Two such payloads in a row kept digests apart for 48.2 s (P5); heads were equal. Vote repair, the first suspect, was not involved. | Peers that never answered are selected last. They get a status in every slot anyway. | `peers_that_never_answered_…`, a fixed seed |
| `join` 700213 | Peers on trial were asked in the order of their failures. After a partition every honest holder had one timeout, and renewed forgers with none took all the shared credit: 3,000 bans in 250 slots and no progress. | They take turns by waiting time, which includes the backoff. | `peer_that_timed_out_once_…`, a fixed seed |
| Reading | A paused node signed and reported from its old view as soon as it resumed. | A gap of over two slots closes the start-up gate again. | `paused_node_is_silent_…`, the P6 check after pauses |
| Reading | The gate accepted statuses that a peer had sent by itself, which after a pause come from the socket buffer. | Only answers to requests from after the jump count. | The same |
| Reading | Any fetched block counted as progress at the gate, so a false claim backed by each new block never timed out. | Only data from before the start counts. | `blocks_from_after_the_start_…` |
| Reading | A node whose clock was up to 32 slots fast, or hours fast and cut off, signed future votes and locked its validators out. | Statuses carry the clock's slot; a node that is ahead of all its peers is silent. | `node_whose_clock_is_ahead_…` |
| Reading | A payload that a read had withdrawn as damaged still made the head full (P1). | The node stops, and its next start forgets the payload. | `full_head_whose_payload_is_found_damaged_…` |
| Reading | The last block of a response had only the gossip budget for regeneration. | It is retried with the sync budget. | None of its own |

The first long run, from seed 10,000, was stopped part of the way with the two `mixed` failures. The run after
that fix, seeds 16,000 to 25,999, had none. A run of 10,020 seeds from 100,000 on a39555f had two violations,
`mixed` 106831 and `join` 105751. After their fixes, the same 10,020 seeds and 3,000 new ones from 200,000 had none.
On 31b5fae, `cassowary simulate --seed 2000000 --count 10010` had none, in 346 s on 24 cores. Its longest disagreement
of heads was 12.7 s of the allowed 24.
The checker was not changed. The longest head disagreement was 21.8 s of the 24 s allowed; [sync.md](sync.md#a-timeout-after-a-heal) has the cause.

One limit remains near those fixes: a peer that answers statuses but fetches nothing still uses up an announcement.

The longest catch-ups, up to 559 s, looked like a stall. All five above 200 s that were examined are `outage` runs: in
seed 100404 one host returns after 1 s and its first peer after 484 s, and a node must not open without a peer. The
count `max_catch_up_after_last_start_ms` leaves that wait out. Its maximum in 1,200 seeds is 85 s, in seed 100908, where
a node syncs from genesis across the fixture's 6,700 skipped slots and the regeneration budget spreads them over 7 slots.

Seeds 16,000 to 25,999 took 802 s on 12 threads with the dev profile, which has overflow checks, on a busy AMD EPYC
machine. They have 1.3 million slots, 4,342 partitions, 18,508 crashes, 4,041 checkpoint downloads and 17,307 forged
responses. Heads differed for at most 15.3 s while the links worked; the limit is 24 s.

| Commit | `cassowary simulate` | Violations | Longest head disagreement, of 24 s allowed |
| --- | --- | --- | --- |
| aa1e071 | `--seed 100000 --count 10020`, `--seed 200000 --count 3000` | 0 | 21.8 s, from a cause that is since fixed |
| a571b53 | `--seed 800000 --count 1320` | 0 | 10.9 s |
| fe5d614 | `--seed 900000 --count 660` | 0 | 10.6 s |

With a planted bug, about half or more of the 24 seeds of `check-simulator` fail.

## Decisions on known gaps

**A node that is cut off keeps signing.** It cannot tell a partition from a network that lost validators, and the
latter must go on for the leak to work. Its answers follow from the messages that it holds, which is what P1 promises.
A paused node is different: it knows that it missed something, and asking costs one round trip.

**The clock rule needs every peer to disagree, and two of them.** With a majority rule, a few identities could silence
a validator. With one peer, a keyless node with a slow clock could stop the only producer. One hostile peer that agrees
with a wrong clock only restores the earlier rule, which counts arriving votes.

**Surround detection stays at 8 epochs.** Evidence needs both signed aggregates. At 300,000 validators that is at least
37 KiB of bits per epoch, without end while finality stalls. Honest validators do not depend on it: the signing record
protects them.

**A flipped bit in a chain file's preamble** reads as another network (`damage` 150). The node refuses the directory and
answers nothing wrong. Telling the two apart needs a checksum there, which is a format change; it was not made then.
[disk-damage.md](disk-damage.md) has the later fix.

## Wrong guesses and checker mistakes

- The first fix for the damaged payload hid the snapshot while the head lacked its payload. The planted
  `full-without-payload` bug then showed that duties went on signing. Disabling them too could halt a sole producer for
  good, so the node now stops.
- `first-seen-vote` was missed at first. Fork choice applies the view slot's votes together in a canonical order, so only
  double votes that arrive in a later slot reach the merge in different orders. The adversary now delays them by up to
  three slots. Heads differ only at a near tie, so the checker also compares weights per digest.
- `byzantine` 1008, 139 and 203 reported unslashed equivocators whose second message no honest node had received: the
  adversary had been disconnected from one side, or banned for a PTC vote without a seat. The check now counts only
  messages sent over a connection, and skips runs with a ban.
- Five seeds reported a signature before catching up. The flag belonged to the previous process, which had crashed
  between publishing and reporting.
- Delaying a third of the vote messages on the links gave no late votes: status exchange fetched them within the slot.
  `flapping` now has validators that hold their votes back.
- With 4 validators per committee, two adversarial members outweigh the boost by chance, so the attack families use
  8,192 validators. That changed little: ex-ante attempts orphan 22% of honest blocks against 23%, because the cause is
  the tie at a third of the stake.
- With 40% of the stake offline, 256 epochs of leak do not restore finality. `stall` takes 43 of 128 validators offline,
  which needs 291.

The substitute transport of this entry has since been replaced: see [simulated-links.md](simulated-links.md).
[simulated-restores.md](simulated-restores.md) has the families without its assumptions.
