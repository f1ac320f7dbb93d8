# Joining from records

## Problem

Release 0.5.3 downloaded every block (1,534 bytes a slot) and checked every proposer's signature, which was 97% of a backfill under BLS.
A proof needs a fifth of those bytes and none of the signatures. The targets are 1,080,000 slots in 3 s on 4 cores under BLS (1.5 s with the
stand-in), and 13,000,000 in 20 s and the same memory. **The time and memory targets were missed in these runs**, on a machine with a load of 110 to 235
on 32 virtual cores. No run on an idle machine exists yet.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Block roots on the wire | Every 16th. A root depends on its parent's, so the verifier hashes 16 runs side by side. | All of them: 30 more bytes a slot. None: 12 dependent hashes a slot, without multi-buffer SHA-256. Every 8th, for 32 lanes: a hash took 40 to 44 ns against 40 to 52, which is within the noise. |
| Field roots on the wire | Those that differ from the previous checkpoint's | All 32, as stored: 32 bytes a slot |
| The stored form | Unchanged, with every root and offset. The server transcodes by copying. | The wire form: each proof would hash up to 16 records again. |
| A period's update | No signature check. Its aggregate must equal the anchor's `best_sync_data`. | The check: up to 512 key decompressions and a pairing for each of 1,587 periods |
| A join within a chunk | The part with the node's own blocks stays beside the records of the whole chunk | One part without blocks: it loses blocks that `chain/` has already dropped. Always fetching that chunk's blocks: after a long absence only share holders have them. |
| Pieces of blocks | Stored rows, copied. Only a first row within a group is coded again. The assembly hashes nothing. | Whole groups: one can have 5 MB. SSZ blocks: more bytes, and an encoding for each stored chunk. |
| Damaged blocks | Their slots stay verified, and the history is incomplete until they return | Withdrawing the slots, whose proofs are intact |
| Long histories under BLS | The generator stores only records for old slots, and signs only their period's best update | Eight signatures a block: about an hour for 1,080,000 slots, and 12 for 13,000,000 |

## Measurements

`bench backfill`, release build, a joiner on 4 cores and the holders on 2 others. The last 16,384 slots have blocks, and 8,192 have payloads of about 1 KB.
Rows with 1,024 validators used one holder and tmpfs, and the others two holders and a disk. The four rows ran in turn, three times.

| Slots | Scheme, validators | Seconds | CPU seconds | Peak MiB |
| --- | --- | --- | --- | --- |
| 1,080,000 | Stand-in, 300,000 | 3.7, 8.4, 4.9 | 6.8, 7.7, 6.4 | 92 to 99 |
| 1,080,000 | BLS, 300,000 | 7.2, 15.7, 10.5 | 20.3, 24.0, 22.0 | 110 to 121 |
| 1,080,000 | BLS, 1,024 | 4.6, 11.6, 4.9 | 14.6, 14.9, 13.2 | 59 to 64 |
| 13,000,000 | BLS, 1,024 | 55, 69, 32 | 91, 88, 77 | 135 to 149 |

At 13,000,000 slots, the responses had 302 bytes a slot, and the data directory 355 to 360. At 1,080,000 they had 307 to 316, and the directory 370 to 373 with
1,024 validators, or 401 to 416 with 300,000, since it includes the states and keys.

| Change | Gain by itself |
| --- | --- |
| Payloads' signatures in batches of 32 | Not isolated. With 1,024 validators, CPU time fell from 21.0 and 22.4 s to 13.2 to 14.9. The request tracker, the masks and the number of holders changed too, and the profile showed BLS as most of it. |
| Masks for each period, in place of passes over all entries | Not isolated. A history of 13,000,000 mostly skipped slots spent over a third of 41 CPU seconds in such passes after the commit alone had masks. With all of them, the full history spends about 1.5 s in the two that its profile still lists. |
| One rank for neighbouring chunks | Not measured. It has no effect up to 4,608 chunks. |

## Profile and roofline

A record takes 23 hashes. At the 40 ns that one took here, that is 1.0 CPU second for 1,080,000 slots and 12 for 13,000,000.
One run of the latter, of 74 CPU seconds, spent:

| Work | CPU seconds | Lead |
| --- | --- | --- |
| SHA-256 | 15 | At its limit |
| Other work of the verifier and the store | 30 | Records are copied four times, and each step of the hashing allocates. Hashing columns in fixed buffers would remove much of it. |
| Transport | 13 | |
| The service thread | 8 | 2.3 s compare 4,096 candidates for each request |
| BLS of the retained payloads | 7 | One pairing for each builder instead of each message. On paper that gains a sixth at 32 payloads a response, and more with longer ones. |

The payloads' signatures do not depend on the length, so they are half of a join of 1,080,000 slots under BLS. They also start only once their records are stored. With 300,000 validators,
an earlier profile showed 9 more CPU seconds outside the history's threads, mostly for decompressing keys.

Memory grows by about 1.6 KB a chunk during a join, of which the manifest's entries explain 0.66 KB by their sizes. The same memory at any length needs manifests that load on demand.

## Wrong guesses

- Blocks were first only ranked last, so they shared the link with the last records and with the payloads. They are now deferred.
- Requiring only records for a gap in a stored chunk broke the replay of checkpoints, which needs the blocks after the first stored one.
