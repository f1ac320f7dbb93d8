# Forward sync with covered blocks

Release 0.6.0 had this design. The lookahead remains, but now [omits no signature](#verifying-everything-again).

## Problem

Under BLS, [forward sync](forward-sync.md) imported 220 blocks a second on 4 cores, against a target of 2,000, which leaves 2 ms of CPU time a block. Summing a committee's
9,375 keys alone takes 3.4 ms, so no batching can reach that. Signatures have to be omitted, and none that is invalid may be accepted.

| Operation on one core | µs |
| --- | --- |
| Hash a message to the curve | 210 |
| Decompress a signature; check its subgroup | 33; 62 |
| One pair of a Miller loop; the final exponentiation | 216; 475 |
| A 64-bit coefficient on a key; on a signature among 32 | 43; 32 |
| Add a key to a sum | 0.36 |

## What is omitted

A block is covered once two thirds of the stake have voted for it or a descendant. Some of those validators are honest and have accepted everything under its root.

| Signature | ms a block in a batch | Decision |
| --- | --- | --- |
| Attestations, PTC votes, sync aggregate | Over 6 | Omitted |
| RANDAO reveal; a bid that pays nothing | 0.15; 0.37 | Omitted. The first version verified them, and two more changes were needed anyway |
| The proposer's | 0.59 | Verified at once, since the root omits it. A lazy check before serving would save nothing over a node's life, and needs a second state for every stored block |
| Paid bids, operations, slashings | 0.37 for a bid | Verified, so that even two thirds cannot take funds. That costs a chain of version 2 a sixth of its rate |
| Deposits' proofs | 0.85 each | Verified. They decide the state, and an unproven key could cancel the others in a covering vote |
| Envelopes' | | Unchanged. A node that is far behind fetches no payloads |

The weights are those of the node's finalized state. An unfinalized parent's would not do: the inactivity leak gives a minority two thirds of its own fork.

## How the votes are found

Covering votes come after the covered blocks, and their committees depend on the state there.

| Option | Verdict |
| --- | --- |
| Keep the post-states until the cover is known | 2.6 MB an epoch with 300,000 validators, and about 20 MB with a million. A window of 256 blocks still spends 0.7 ms a block on its cover |
| Import at once, and withhold the head and finality | Fork choice, the stores and the server would each need a state for unverified blocks |
| Derive the committees from the RANDAO reveals alone | Exits and activations change them after five epochs |
| A peer sends a certificate with validator indices | A new message of about 170 KB, which 0.5.3 cannot serve |
| **A second transition without hashing runs ahead, as a job** | Chosen. It holds one state, costs 0.3 ms a block, and only names the signers |

The job verifies its last 22 to 32 blocks in full, and those include the covering votes. So nothing carries over between jobs but the state. That tail costs about 170 ms,
which is why up to eight responses wait. Its state has private caches, since forged votes can give an index another key. In the simulator the stand-in scheme takes the same path, so every
family runs it.

## Each change

`bench sync --signatures bls`, development builds on a loaded machine, one run each:

| Build | Blocks a second | CPU s for 20,188 blocks |
| --- | --- | --- |
| Before (release, 2,943 blocks) | 218 to 237 | |
| Votes omitted | 947 | 74 |
| Also RANDAO reveals and unpaid bids (10 s by the table), and no second check of the proposer when a block is archived (12 s) | 1,389 | 49 |
| The next request leaves before an import step, and asks for all 256 blocks | 1,647 | 45 |

Without the last change, one response arrived for every two steps of 128 blocks, so the queue never filled and a job had 400 blocks.

Release builds on 4 reserved cores, alternately, in blocks a second:

| Scheme | Before | After |
| --- | --- | --- |
| BLS | 327, 279, 351; 129 to 134 MiB | 1,358, 1,326, 1,578, 1,631; 163 to 171 MiB |
| Stand-in | 2,160, 2,406, 2,501 | 1,837, 1,552, 1,806, 1,716, 1,946 |

**The target of 2,000 is missed.** A block costs 2.2 to 2.5 ms of CPU time. By estimate, 0.6 are for the proposer's signature, about 1 for the two transitions, and the rest for the
jobs' tails, archiving and the concurrent backfill of payloads. The stand-in has no signatures to save, and is a quarter slower. Its nodes therefore no longer take this path, and only the simulator makes them.

With that and the [later changes](checkpoint-spans.md#forward-sync-after-the-checkpoint), alternately, on four cores that the node shares with its two holders:

| Scheme | Before | After |
| --- | --- | --- |
| BLS | 1,472, 1,637, 1,475; 168 to 176 MiB | 1,552, 1,625, 1,679; 167 to 182 MiB |
| Stand-in | 1,734, 1,790, 1,825; 151 to 161 MiB | 1,958, 2,006, 2,026; 108 to 109 MiB |

The build from before the lookahead did not run in this comparison, so the stand-in's earlier 2,160 to 2,500 are not shown to be restored. BLS still misses 2,000, which allows 40 CPU seconds for the 20,188 blocks
on four cores that do nothing else. A profile of 46 s has 20.8 for signatures, 10.3 for the import, 6.9 for the lookahead's transition, and 8.1 for archiving and backfill. The proposers' signatures alone are 12 s.

## What stays slow

- Below two thirds of participation nothing is covered. The job then wastes a tenth, and the blocks take the old path.
- Only one request for finalized blocks is outstanding, and a 0.5.3 peer's response has 1 MiB. Other peers send 256 compressed blocks.
- One forged signature makes the job repeat the blocks before it once. Up to 32 blocks are then verified in full to name the sender.

## Verifying everything again

The brief rejects all forged data, so [K111](bugs/K111-covered-blocks-skip-signatures.md) removed the cover. The lookahead stays, since it verifies beside the import.

| Option | Verdict |
| --- | --- |
| Verify a block only before serving it | The head would still rest on it, and the check needs the committees of a state that is gone |
| Delete the lookahead, and verify in the import's steps | It saves a transition, but on a busy host a step is too short for a batch. Not measured |
| Sum the keys in AVX-512 lanes | Every verdict is to come from `blst` |
| **One sum for two epochs** | Chosen. Each validator's key joins one of 1,024 sums, by its committees in this epoch and the next. Those give all 64 committee keys, and a vote subtracts its absent members |
| The same for three epochs | A sum then has 30 of a million keys, too few to share an inversion, and the third shuffling is not known yet |

The shared sums halve the additions for punctual votes, and I expected twice their gain. With a million validators, three alternating runs took 45.7 to 48.7 CPU seconds with them, and 51.5 to 52.1 without.
Late votes are summed twice more, and the keys of one sum are further apart in memory; neither was measured. Committees below 4,096 members do not use them.

`bench sync --signatures bls --history-block-slots all --payload-retention 32`, development builds, three alternating runs each. The node and its two holders shared three reserved cores of a busy host.

| Validators; blocks | | Before | After |
| --- | --- | --- | --- |
| 300,000; 8,008 | CPU s | 27.8 to 28.2 | 77.8 to 79.7 |
| | Blocks a second, in the second half | 749 to 870 | 247 to 280 |
| | Peak MiB | 135 to 138 | 142 to 151 |
| 1,000,000; 2,182 | CPU s | 23.1 to 31.0 | 51.3 to 55.4 |
| | Seconds | 12.3 to 16.8 | 23.5 to 25.2 |
| | Peak MiB | 275 to 287 | 265 to 283 |

**A block costs 6 ms more with 300,000 validators, and 13 ms more with a million.** A joiner whose checkpoint is 64 epochs old thus needs about 27 more CPU seconds at the production load, which was not run. One with a new checkpoint pays nothing.
