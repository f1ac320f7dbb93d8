# BLS signatures

## Problem

Under BLS, signatures are nearly all of a node's work: 1.2 ms each, against 0.15 ms for the rest of a
block. `verify_batch` was a loop, and nothing stopped a genesis key that cancels other parties' keys.

Figures are from `crates/state/examples/signature_cost.rs` on a fully loaded machine. The three runs
differ by up to 1.8 times, so compare within a run.

[verified-signatures.md](verified-signatures.md) has since replaced the hashed coefficients below with secret ones, and the
search of a failed batch with a lazy one.

## Batch verification

| Per signature | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| One by one | 1,750 µs | 1,181 µs | 2,067 µs |
| Batch of 8 | 1,001 µs | 678 µs | 1,153 µs |
| Batch of 256 | 701 µs | 572 µs | 1,013 µs |

Runs 2 and 3 ran at the same time, and run 1 preceded the last change to the key cache. A batch halves
the cost and cannot do much better: each distinct message still needs a hash to the curve, a Miller
loop and a subgroup check. Signatures are combined by one multi-scalar multiplication instead of
`blst`'s `verify_multiple_aggregate_signatures`, which multiplies each; the two were not timed apart.

| Source of the coefficients | Verdict |
| --- | --- |
| None, a plain sum | Unsound: two swapped signatures pass. A test covers it. |
| The state machine's seeded generator | Not built: it is not cryptographic, and a test network's seed is public. |
| System randomness, 64 bits | Not built: the cheapest, but it puts I/O into the state transition. |
| A hash of the whole batch, 128 bits (chosen) | Deterministic. A sender learns the coefficients only after fixing every signature, and each offline attempt succeeds with probability 2^-128. |

A block's proposer signature stays outside the batch, so that an unsigned block cannot cause epoch
processing. The other five or so form one batch. If it fails, the block is processed again with
immediate checks, and that pass decides. This keeps the error that names the field. It is also needed
for correctness: an attestation is first tried against "committee key minus absent keys", whose terms
can be the identity, and such a failed attempt spoils the batch of a valid block.

## Secret keys

Secret keys passed through `KeyGen` (HKDF) on every use, over a thousand times a slot for a node that
fills both committees. They are now the scalar itself, as in Ethereum, so that another implementation
can check our vectors. A random 32-byte string reduced modulo the group order loses less than one bit
of entropy.

## The key cache

Decompressing a key costs about 80 µs, so points are cached. Precomputed aggregate keys never recur, and
two a slot would have grown the cache to its limit of two million entries in about five months. Only
sums of more than two keys add entries now. The price is 80 µs on a single signature whose key has not
appeared in an aggregate yet, which the batch figures above exclude.

## Proofs of possession

| Where the proofs live | Verdict |
| --- | --- |
| In the genesis state, checked by every node | Not built: 29 MB more, and minutes of CPU at each first start, for keys that never change. |
| In `public_keys.json` beside the genesis state (chosen) | `genesis` checks them, and each party checks all of them again in `keys install`. |

## Gossip votes

A large network delivers about 1,138 gossip signatures a slot, nearly all over three messages. Verified
one by one they cost the protocol thread about 2 s. A batch needs one hash to the curve and one Miller
loop per message, plus a decompression, a subgroup check and two multiplications per signature.

| Design | Verdict |
| --- | --- |
| Hold votes for some milliseconds, to fill batches | Not built: it adds latency at every hop, and a timer to the state machine. |
| Verify on other threads | Not built: it saves no CPU, and a node of a large test network has none to spare. |
| A second validator that extracts keys and signing roots | Not built: it repeats the rules of four topics. |
| Run the usual validation twice: first collecting signatures, then with their results (chosen) | The batch is whatever is queued, so an idle node adds no delay. Results are keyed by signature, message and signers, so a stale one is still true. |

Thread CPU time for 512 PTC votes, 512 sync votes and 114 aggregates of four signers through
`Node::handle_batch`, with cached keys. Three alternating runs of the dev profile at a load average of 50:

| Queued votes | ms |
| --- | --- |
| 1, which is the former path | 1,736, 1,967, 2,076 |
| 4 | 560, 895, 675 |
| 32 | 228, 351, 260 |
| 256 | 160, 235, 163 |
| 256, one of them invalid | 359, 554, 492 |
| 256, all invalid | 2,534, 3,290, 3,347 |

A failed batch is split in four, not in two: if all signatures are invalid, that takes 1.33 checks for
each instead of 2. Their senders are then banned. Votes that waited for their block, and those of a
repair response, are batched too. The stand-in scheme never enters this path. The batch sizes of a
full-size BLS network have not been measured.

## A stall after the start

In a run of 31b5fae with 300,000 validators on two nodes, one node logged no slot for 32 s, starting 38 s after
its start. The guess was the first use of the keys, but one committee a slot costs only 0.8 s. A repeat under `perf`, and
another with the head threads' stacks sampled by `gdb`, showed three stalls:

| Head thread of | Time | Cause |
| --- | --- | --- |
| A node with 190,555 validators | 21 s | `check_registry` derived each local public key. Nobody had suspected it. |
| The joiner | 23 s | Its first blocks carried the votes of every committee, so it decompressed every key. |
| Both nodes, once the joiner had those votes | 15 s | Vote repair fetched them, with the same effect. This was the reported stall. |

| Option | Result |
| --- | --- |
| Check the local keys in the background | Not built: a wrong key must be found before it signs, so duties would wait as long. |
| Check them as one linear combination with 64-bit coefficients, 4,096 at a time (chosen) | From the start to the first status line: 4.1 and 4.8 s, against 20.9 s. A failed batch is checked key by key. |
| Skip each key's subgroup check, and check only sums | Not built: it would save most of the 80 µs, but changes which signatures are valid for a crafted genesis. |
| Fill the cache before the head loop starts | Not built: it delays every start by the whole fill. |
| Fill it on up to four threads of low priority (chosen) | The cache changes no result, so the state machine stays deterministic. The stand-in scheme starts no thread. |

The linear combination skips the subgroup checks, so a registry key that differs from the local one by a point of small
order can pass it. `genesis` refuses such a key, and no signature verifies under it.

In two runs of 48 slots with 96 to 97% of the machine busy, no sample was missing, and the slowest full head took 144 and
85 ms. The joiner still shares the decompression with its first sync, and the background threads get little of a saturated
machine: it reached the head after 17.6 and 12.4 s, against 22.9 s on a less busy one. The 12.4 s were the start-up wait, which the
stand-in scheme has too.
