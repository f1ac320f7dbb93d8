# State layout

## Problem

A node has 96 MiB for 300,000 validators and several cached states, and imports a block in well under a
millisecond. In Ethereum's layout, a block writes 9,375 participation bytes scattered over the whole
list and 512 scattered balances, so it copies and rehashes much of both.

## Choices

The alternatives in this table were rejected by arithmetic and not built. The measured figures are from
the `transition_cost` example.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Registry | A list of validator containers in a persistent tree: `milhouse` took 102 MiB in an earlier trial. | Flat columns in 4 KiB copy-on-write chunks with cached roots. A state adds 22 KB to its parent, or 2.6 MB across an epoch. All-zero chunks share one allocation, so inactivity scores and flags cost only pointers on a healthy chain. |
| Participation | A byte per validator: each block dirties all 74 chunks. | Bits by committee position: a slot's flags are 3.5 KB. The cost is that rewards and slashing need the shuffling to map positions back. |
| Unrealized justification | A pass over the validators per block. | Running `flag_weights` in the state: 0.1 to 0.2 µs. Slashing subtracts from them, and an epoch that changes an effective balance recounts them. A test compares them with a recount after every block of a random chain. |
| Proposer and sync rewards | Paying per block dirties up to 513 of the 586 balance chunks. | Counted in `pending_rewards`, paid per epoch. |
| Weighted selection | Rejection sampling accepts about 1 in 45 candidates when the maximum is 64 times the usual balance. | A cumulative table per 32 validators (75 KB), derived and not hashed. |
| PTC | Drawing from the slot's committee, as Gloas does: that committee can be empty. Recomputing it for the child: skipped epochs change the seed and weights. | Drawn from all validators and stored in the block's post-state, for 63 hashes. |
| Shuffling identity | The seed alone: two forks can share RANDAO reveals and differ in slashings. The dependent block root: the state loses it after a period. | The seed and a hash chain over the exited validators. The exit queue is append-only, so a handle is a prefix length. |
| RANDAO | XOR of hashed reveals: a reveal is the same for a whole epoch, so with few validators, reveals cancel in pairs. | A hash chain. |

## Edge cases that shaped the fields

- Altair's light client needs a zero finalized root whenever the finalized header is at slot 0. That also
  happens at epochs after 0, if a network's first block comes an epoch late. So the hashed checkpoints
  hold a zero root for the genesis block at any epoch, and the accessors substitute the real one.
- The finality flag of `best_sync_data` belongs to the parent's post-state, but the child sees that state
  only after epoch transitions that may finalize more. Each block therefore stores the flag for its child.
- Altair rejects an update without signers, so such a block is no candidate.
- A bid whose `payload_hash` equals its `parent_payload_hash` would make its two branches
  indistinguishable to a child, so it is invalid.
