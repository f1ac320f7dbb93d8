# Vote aggregation and the pools

## Problem

A slot has 9,375 votes on 64 subnets. Every aggregate goes to every node, so their number sets the gossip
cost; the aim is about 200. A block should hold one attestation per slot, since each costs a 96-byte
signature and a bit list in history. Signatures add but do not subtract, so only disjoint aggregates merge.

## Who aggregates

| Option | Result |
| --- | --- |
| Several aggregators at one deadline, as in Ethereum | Not built. Their sets differ by a few votes and overlap in the rest, so a block takes one per subnet and loses the differences, or pays for more attestations. |
| Staggered roles that publish only uncovered votes, a turn every quarter slot | 302 aggregates with 2% absent and 5% late votes; the next block has 8,993 votes. |
| The same with a turn every half slot (chosen) | 191 aggregates; the same 8,993 votes. |

The extra turns bought nothing: a vote counts in fork choice only from the next slot, so all that matters
is one turn shortly before the next block. Publishing on completion helps only small networks; at 98%
participation a subnet of 146 is complete in 5% of slots.

The voter is the last role, so no subnet is needed for liveness. With all subnet traffic dropped, a test
still finds every vote in the next block.

## When to merge

Merging on arrival gives one large aggregate that overlaps whatever a backup or a repair sends later. Parts
therefore stay separate for 4 slots, and are merged for packing, for repair and when they age.

## Bounds that were wrong at first

Each was found by reading the code against a hostile or degraded case, before a run hit it.

- A flat 256 KiB per slot holds about 1,900 parts. If the subnets fail, up to 3,000 nodes publish their own
  votes, and honest ones would be dropped. The pool now merges after each 96 KiB of growth, so only
  overlapping floods reach the limit.
- A cap of 32 distinct data per subnet let 16 equivocators exclude the honest data. The oldest group is now
  evicted from one shared limit.
- Two sync votes per seat and slot: the signature covers only the root, so anyone could replay two old
  votes under the current slot and silence the committee. Votes for the head or the slot's block are exempt.
- Dropping an aggregate because one signer is over the cap of 8 would let an equivocator censor its subnet.
  One new signer below the cap admits it. The cap is thus exact for a lone equivocator, and bounds a group
  of them in total.

Two nodes can hold different votes of a validator that is over the cap, and their digests then differ until
the slot leaves the window.

## Slashing detection

Comparing each aggregate with all pooled data is cheap until a partition gives two shufflings; then every
aggregate must be intersected with 32 other committees (an estimated 100 µs). Instead, one bit set of
validators per pair of source and target epoch (37 KB) answers "is this signer slashable" with one bit test
per conflicting pair. The pooled aggregates are searched only on a hit. Evidence is kept for 8 epochs; a
full-history slasher needs a database and was left out.

## Cost

An aggregate takes 4.9 µs including fork choice, and a slot's gossip 2.2 ms of the node's 80 ms. Each
distinct data is validated and hashed once. Nothing was tuned further.

## Packing

Packing took 7 to 10 ms on the proposer, so every node's head waited for it. To learn whether a pooled aggregate adds
a vote, it built an attestation bit by bit and ran the inclusion checks, for each aggregate of up to 63 slots. Nearly all
of them were already included.

The state now returns the new signers of a whole group as words, each aggregate is tested against them, and only merged
results become attestations, by shifting words. The two changes were measured only together. Three alternating runs of
`vote_timing` gave 7.45, 6.93 and 7.30 ms before, and 0.33 ms each after.

A block merges about 1,000 aggregates and seat votes. At one or two cache misses of 100 ns each, the floor is 0.1 to 0.2 ms.
Under BLS, adding their signatures costs 32 to 42 µs each, which would dominate on a large network. Merging them before the
slot starts was not built: a merged aggregate overlaps more of the late ones.

## Turns at 10,000 nodes

A follower among 10,000 processes verified about 400 aggregates a slot. The guess was that late voters publish before the aggregator's next turn. By calculation that explains about 175. The larger cause showed when `simulate-network` began to time aggregates:
they wait for a batch at each hop, and took 1.4 s to a node of 1,000, and 2.2 s at the p99. The backup waited 1 s and the voters 2 s, so most backups and many voters published sums of their own.

| Wait at each hop, 1,000 virtual nodes | Delay, p50; p99 in ms | Batches a slot |
| --- | --- | --- |
| 300 ms | 1,448; 2,240 | 11.1 |
| **150 ms** | 925; 1,517 | 11.3 |
| 100 ms | 855; 1,442 | 12.2 |

A shorter wait gains little, since a node reads such packets only when it next wakes. The counts below are calculated for 64 subnets of 73 nodes, of which 5% are late by 1 to 12 s.

| Schedule | Aggregates a slot |
| --- | --- |
| Later turns for the backup and the voter | 245 to 260 |
| The voter waits until after the next block if the primary is alive | 170, and late votes miss that block |
| Regional collectors merge the aggregates | About 20. Not built: one vote in two regions' sums keeps a block from merging them |
| Every vote is sent twice | 80. Not built: it would only hide the test network's delays |
| **Later turns, and the voter first repeats an uncovered vote on its subnet** | 140 |

A repeated vote goes to three further peers, which helps where a subnet's providers have lost it. `devnet` draws a delay for each publication, so there the repetition usually overtakes the late original, as the voter's own aggregate did before.
A vote that is signed late gains nothing from it.

The primary's turns are at 4 and 8 twelfths of every slot. A turn every 3.75 twelfths cost a fourth aggregate for each subnet in `late_votes_cost_at_most_three_aggregates_per_subnet`. The price is that a vote which arrives after 8 twelfths,
where 10 sufficed, misses the next block, and so does one after 4 twelfths whose aggregators are both dead.

One sampled follower among 850 processes then received 90 aggregates in 17 batches. The changes were not measured apart on processes.

A follower of that run took 340 ms of CPU time a slot, against a target of 150; the run of 10,000 had 623. The runs differ in size and hosts, so that is no measured gain. In its steady slots, the larger one took 160 for verification, 108 for the network with its link emulation,
and 76 on the head thread. The calculated floor of verification on an idle core is about 60 ms: 24 for 140 aggregates, 20 for 17 pairing checks, and 15 to sum a committee's 31,250 keys. No profile was taken after the change.
