# Joining from records

## Problem

Release 0.5.3 downloaded every block (1,534 bytes a slot) and checked every proposer's signature, which was 97% of a backfill under BLS.
A proof needs a fifth of those bytes and none of the signatures. The targets are 1,080,000 slots in 3 s on 4 cores under BLS (1.5 s with the
stand-in), and 13,000,000 in 20 s and the same memory. The times are met, and **the memory target is missed**.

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

`bench backfill`, release builds, a joiner on 4 reserved cores and the holders on 4 others, on tmpfs. The last 16,384 slots have blocks, and 8,192 have payloads of about 1 KB.
The builds alternated, except at 13,000,000 slots. The figures in brackets are from a round that other work disturbed.

| Slots | Scheme, validators | Before the last two changes below | After |
| --- | --- | --- | --- |
| 1,080,000 | Stand-in, 300,000 | 1.37, 1.17, (3.7) s; 3.3 to 3.7 CPU s | 1.50, 1.44, 1.29 s; 3.6 to 4.0 CPU s |
| 1,080,000 | BLS, 300,000 | 3.09, 3.12, (9.0) s; 9.7 to 9.8 CPU s | 2.46, 2.73, 2.44 s; 7.6 to 8.1 CPU s |
| 13,000,000 | BLS, 1,024 | 22.2 s; 56 CPU s; 132 MiB | 14.5, 15.4, 11.4 s; 36 to 43 CPU s; 103 to 110 MiB |

No change explains the shorter time at 13,000,000 slots. The slower run spent 10.7 s of its one write job in the kernel's allocation of pages.
The second build also takes its multi-buffer SHA-256 from `hashtree`. Earlier figures, up to 69 s, came from a machine with a load of over 100.

| Change | Gain by itself |
| --- | --- |
| Payloads' signatures in batches of 32 | Not isolated. With 1,024 validators, CPU time fell from 21.0 and 22.4 s to 13.2 to 14.9. The request tracker, the masks and the number of holders changed too, and the profile showed BLS as most of it. |
| Masks for each period, in place of passes over all entries | Not isolated. A history of 13,000,000 mostly skipped slots spent over a third of 41 CPU seconds in such passes after the commit alone had masks. With all of them, the full history spends about 1.5 s in the two that its profile still lists. |
| One rank for neighbouring chunks | Not measured. It has no effect up to 4,608 chunks. |
| One pairing for all payloads of a builder in a batch | 9.8 to 9.2 CPU s under BLS, in one run of a development build |
| The manifest's compaction writes one period at a time | 27 MB less at 13,000,000 slots |

## Profile and roofline

A record takes 23 hashes. At the 40 ns that one took here, that is 1.0 CPU second for 1,080,000 slots and 12 for 13,000,000.
One run of the latter, of 74 CPU seconds, spent:

| Work | CPU seconds | Lead |
| --- | --- | --- |
| SHA-256 | 15 | At its limit |
| Other work of the verifier and the store | 30 | Records are copied four times, and each step of the hashing allocates. Hashing columns in fixed buffers would remove much of it. |
| Transport | 13 | |
| The service thread | 8 | 2.3 s compare 4,096 candidates for each request |
| BLS of the retained payloads | 7 | Hashing to the curve and the subgroup check remain, at 0.3 ms a payload |

Memory still grows by 0.67 KB a chunk, or 34 MB for 13,000,000 slots. That is the manifest's entries, of which 160 bytes are roots, so packing could at most halve it.
The same memory at any length needs manifests that load on demand. Every reader of the coverage would then have to handle a disk read, so that was not built.

## Mass joins

Records make `links/small-join` three times as fast, and it [misses its bounds](../docs/performance.md#a-mass-join). The slowest joiner ends 6 and 10 s after them, against 9 s in 0.5.3. The bound to verified is now 6.8 s, which is less than the slowest joiner needs
for its checkpoint and head. `links/home-join` passed on 12 cores, but they were up to 99% busy: its p99s were 16.4 s to the head, 17.6 to verified and 37.5 to the share, with the same bounds.

These joins fetched every block, and were not repeated. One run each. Unless stated, the history's payloads have 1 KB.

| p99 in s | Head | Verified | Bound |
| --- | --- | --- | --- |
| `links/home-join-payloads`, on 7 hosts: payloads of live sizes, 862 MB | 12.1 | 136 | 115 |
| `links/hard-join`: hostile peers, firewalls and a killed holder | 9.2 | 44.6 | 30.9 |
| `hosts/outnumbered-join`, on 80 hosts, with emulated site delays: 300 joiners among 400 hostile peers | 9.6 | 100 | 71.5 |
| `simulate-join --joiners 300 --chunks 4219 --arrival-seconds 60 --followers 200 --seed 77` | | 290 | 267 |

## Wrong guesses

- Blocks were first only ranked last, so they shared the link with the last records and with the payloads. They are now deferred.
- Requiring only records for a gap in a stored chunk broke the replay of checkpoints, which needs the blocks after the first stored one.
