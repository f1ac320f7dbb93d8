# Simulating restores of several nodes

## Problem

Release 0.3.0 passed 10,000 seeds and still reverted finality on real processes. Its families stayed inside its own
assumptions: one host rolled back its keys, always beside a current peer and with a right clock; there were two boot
nodes, and the first kept its data; stake was even. Light-client finality was not checked, and one voting validator
stood for its whole host.

## Deciding what a restored node owes

No design can recover what no reachable node holds, so wider families need a line between a bug and a lost cause.

| Option | Result |
| --- | --- |
| Generate only scenarios that are safe by construction | That is what hid the defects. Whether the last holder of a checkpoint is reachable depends on the run, not on the scenario. |
| Ask the node which evidence it used | A wrong node would excuse itself. |
| Model the evidence from the links and the other hosts | Chosen. A node owes what the least advanced majority that could reach it held. Without such a majority it must not report at all. |

The model errs toward excusing. It marks about one restore in eight as outside the assumptions, and over one in four in
`clock-restore`. Such a run goes on with every other check, and about one run in a thousand ends at an excused signature.

## The families on the start-up gate of 0.3.0

Commit 3caf78a has the families and the old gate. `cassowary simulate --family FAMILY --count 200`; each cell has the
number of runs with that first violation, and its lowest seeds. Reporting without a majority was only counted then (525 times).

| Family | Failed | Finality reverts | Light-client finality reverts | Older first head | No recovery | P5 |
| --- | --- | --- | --- | --- | --- | --- |
| `site-restore` | 48 | 26: 3, 8 | 3: 44 | 17: 5, 18 | 2: 40 | |
| `stale-peers` | 67 | 27: 1, 12 | 4: 62 | 23: 9, 15 | 13: 24 | |
| `clock-restore` | 47 | 18: 1, 44 | 6: 17 | 15: 3, 21 | 5: 43 | 3: 63 |
| `quick-restart` | 18 | 1: 111 | 2: 126 | 2: 63 | 12: 2 | 1: 112 |
| `lost-records` | 133 | | | | 133: 0, 1 | |
| `blackout` | 15 | 2: 126 | 2: 169 | 5: 46 | 6: 3 | |
| `boundary-partition` | 79 | | 79: 4, 10 | | | |
| `mixed-restore` | 58 | 14: 52 | 16: 13 | 8: 17 | 20: 24 | |
| `long-outage`, 6 runs | 6 | | | | 4: 1 | 2: 0 |
| `long-absence`, 6 runs | 5 | | | | 5: 0 | |

No run shows a slashing, since a run ends at its first violation and the wrong report comes first.

## What they found in the readiness machine

Seeds are those of the commit before each fix.

| Seeds | Bug |
| --- | --- |
| `lost-records` 11 and a tenth of that family | A quick restart ended on the previous slot's votes, with a head that every peer had left 2 s before. |
| `clock-restore` 97 | With a clock one slot slow, votes from before the crash counted as new. |
| `clock-restore` 14, 51, 61 | A node with old keys and a slow clock took the votes in its own stored chain as evidence. It then saw its old votes "after its start", and stopped signing for good. |
| `clock-restore` 3, 238 | With disks and clock restored together, fetched old votes won the race against the proof of the slow clock. Finality went from epoch 22 to 21. |
| `clock` 21720 | After a pause, votes from the socket buffer ended the wait. |
| `stale-peers` 21805 | The only reachable chain descended from the floor but had not justified it. The node reported the floor's block as its head, 74 slots old. |
| `blackout` 3006716 | After 900 slots of outage, nodes dropped the first votes, even their own, for the regeneration budget. One that had waited longer counted them, and heads differed. |
| `blackout` 4002196 | That fix covered only votes for the head. After 1,250 slots, view digests differed for over four slots; heads were equal. |
| `long-outage`, 7 of 12 | A node without keys needed 140 slots of its regeneration budget to import the first block after 4,500 epochs, and reported the old head meanwhile. |

The first fix for the last one advanced a current node's head state without a budget. It changed nothing (8 of 12 failed):
the state was then one slot past the block. The second let one requested block a slot cross a gap in a current node's
chain. That left 6 of 24, whose search for a newer chain ran out before the budget did. With the same allowance during
that search, 48 of 48 pass. A node without evidence keeps the budget, since one key could otherwise make a syncing node
skip its whole distance to the clock in every slot.

## Long runs

All are on the real network core, in the dev profile, which has overflow checks.

| Node code | `cassowary simulate` | Violations |
| --- | --- | --- |
| c8bf550 | `--seed 3000000 --count 10000` | 2: `blackout` 3006716, and the duplicate-key stop below (`clock-restore` 3006533) |
| 7049044 with that fix | `--seed 4000000 --count 10000` | 1: `blackout` 4002196. Heads differed for at most 11.3 s of the 24 allowed |
| The same | 8 seeds each of `long-outage`, `long-absence`, `isolation` and `stall` | 0 |
| 0a7cd72 | `--seed 5000000 --count 3000`, and 250 each of five crash and restore families | 0 |

4,400 runs take 1,015 s on eight AMD EPYC cores.

## Mistakes in the checker

- It took the stated assumptions as the limit of what is possible. Runs of real processes then found two avoidable
  failures inside what it excuses: a backup of under four slots that hides a whole catch-up, and a wiped majority.
- It required evidence from after the start. The machine also accepts signatures for the start slot's block, so signers
  now count from the beginning of that slot.
- With three peers each, two correct nodes were connected only through nodes with slow clocks, which forward a block a
  slot late. That is a partition, so the families with clocks and pauses have no sparse networks.
- It required votes of two validators that the leak had ejected during a long outage.
- It failed a duplicate-key stop of a restored node that was cut off with a slow clock. That node cannot tell its old
  signatures from new ones, and it resumes once the clock is corrected.
- It failed a wiped node whose clock was before genesis. Nothing distinguishes that from a new network.

## Making the checker strict again

The last five entries above had each loosened a rule after it failed. The model also excused 1,074 of 7,939 restores, and an excused host stayed excused for the rest of its run. I expected
that to explain the failures that only real processes had found. The main cause was another: a simulated backup had only synced writes, and `last_current` is never synced, so no restore had ever been quick.

| Rule | Now |
| --- | --- |
| What a restored node owes | Also all that a reachable peer holds, and after a quick restart without a majority, everything |
| An excused host | Only the lost signatures are excused, by their time, source and slot |
| Signers from before the start | Only hosts that published a vote in the start slot, and the adversary |
| No sparse networks with clocks or pauses | They are back. Only P5 pauses, and only while disturbed hosts are the sole connection between two others |
| Ejected validators need not vote | Only from their exit epoch on |
| A wiped node before genesis | Only if its directories equal those of a new node |
| A duplicate-key stop | Only for a slot after the start, in which the lost process had run |
| A signature before its record | Checked at publication, against the synced contents of the keys directory |

I read the scenarios of the six runs with an excused restore among 240 seeds of `site-restore` and `clock-restore`. Four restore over half of the stake behind a partition, and two a cut-off machine together with its clock.

About 6,000 seeds then gave four violations:

| Seeds | Cause | Fix |
| --- | --- | --- |
| `mixed-restore` 14651487, `stale-peers` 14641800 | A quick restart took the votes of the slot before its start for evidence, from a peer that had just been cut off. Its first head was one slot too old. | Every quick restart waits for a block of its start slot or later. |
| `quick-restart` 14640395 | All three peers of a node died. It dialled others only when their connections timed out, after two slots. | It dials after one slot without a status from a current peer. With that enabled only from the crash on, so that the run is the same, heads differ for 10.3 s instead of over 24. |
| `links` 14641599 | With three peers each and a hostile builder, half of the nodes lacked a payload, and digests differed for over four slots. Heads were equal. | A fetched payload was announced before its fsync, so it moved one hop a slot. Fixed in cb57537. |

The next 10,000 found one more, `outage` 15003583. A node proposed the block that finalized an epoch, and lost both directories before any peer had it. That is outside the stated assumptions, but the head's state showed
what the next block would finalize. A node now waits for that block. The checker had held a node that signs without reporting to its unreported finality; it now checks only what clients see.

On the node of commit cb999c6, seeds 19000000 to 19009999 gave one violation. They excused 132 of 7,982 restores, and 19 runs ended at an excused signature. That failure and three earlier ones
no longer occurred on later builds, whose timing differs. I rebuilt the failing commits with a log of each element of the view digest, and applied each fix to them alone.

| Seed | Failure | Cause |
| --- | --- | --- |
| `long-partition` 19005758 | After the heal, one node's digest differed for over four slots. Heads were equal. | Its peers never requested one of its blocks; see below. |
| `join` 17000768, `hostile-seals` 17003929 | Digests differed for over four slots. | A payload that one node held spread only with the regular status exchange, once a slot. Both pass with cb57537 alone. |
| `mixed-restore` 17000211 | A restored node whose clock, like one peer's, was a slot behind at an epoch boundary voted twice in that slot. | A start trusted [its clock](clock-lag.md). |

## A block behind a dead fork

My first guess was that the healed node lacked votes, because those of its own dead fork made its counts look complete. The log showed the opposite: the node had one block *more*.
It had proposed it on the winning chain in the middle of its import. While its [limits](quick-restart.md) delayed finality, it still offered the votes and leaves of its dead fork. Peers fetched those votes after each status and
requested the blocks that they name, newest claim first. Each such request failed and lengthened the backoff, to about a slot, so none of the three peers reached the real leaf in 24 failed requests.

| Change, on cb999c6 | A peer holds the block after |
| --- | --- |
| None | Over 47 s |
| A status and vote repair omit what the finality of fork choice has ended | 1.2 s |
| A status moves its leaves to the front of the peer's claims, also those that are already listed | 0.8 s |
| Both, chosen | 0.8 s |

The first removes the useless requests, and the second protects a leaf from failing claims of any origin.

## 10,002 seeds of d81a638

| Seed | Failure | Cause |
| --- | --- | --- |
| `join` 23182328 | Digests differed for over four slots | One node held a payload that gossip had not forwarded. Banned forgers returned with new identities, and got all 30 regular status exchanges of three slots. Peers that have never sent a status now displace at most half of the others. With that enabled only from the next slot on, the payload is fetched in that slot. |
| `stale-peers` 23183130 | A wiped node without keys reported a lower finalized epoch | A restored majority had lost the block that finalized it. One peer had adopted it from its floor, and the checker demands all that a reachable peer reports. That peer has no proof, so no node can tell its status from a lie. |
| `clock-restore` 23180275 | A stop for duplicate keys | The node and all its peers were ten slots behind, and it saw its lost process sign seven slots after its start. The stop is right. The checker excuses it only for slots after the first reported head, instead of after the start. |

The last two are errors of the checker, which is unchanged. `clock-restore` 27000531 is another duplicate stop. In `blackout` 25280383, digests differ for over four slots while heads are equal. By the nodes' block counts,
one of them has adopted its floor and the others have no block that finalizes it.

With the changes of 0d8c81d, 5,400 new seeds gave one violation, 27000531. Of them, 3,400 were of `clock-restore`, `mixed-restore`, `clock`, `blackout`, `long-partition` and `join`.
