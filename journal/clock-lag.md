# A restore on a slightly slow clock

## Problem

In seed 17000211 of `mixed-restore`, a node voted in an epoch's first slot and was restored with a clock that was one slot behind. It took the previous epoch for its start epoch, and voted in that slot again.
No rule saw the error: a chain proves only a lag of over a slot, peers' clocks are compared with a tolerance of two, and the nearest peer counted, which had the same error.

## Options

Only the last two were built. The costs of the others are by reasoning.

| Option | Cost |
| --- | --- |
| Wait while any peer's clock is ahead | One hostile peer silences a starting node for ever. |
| Move the start slot to the latest peer's clock, within a bound | A quick restart's record then no longer covers the start slot, so one false claim silences a node for a whole partition. It does nothing if all peers share the error. |
| Move every start slot by two | Every restart reports 12 to 24 s later, instead of in under a second. The limits of a quick restart would have to cover six slots, and a restart before a boundary whose forecast fails would need evidence. |
| **Sign nothing for two more slots, and await an epoch boundary in them** | Two slots of duties for each restart. A restart in an epoch's last two slots reports at the boundary. |
| **Extend that to the latest peer's clock, within three slots (at least 5 s)** | With 12 s slots, a hostile peer delays a restarted node's first head until a block three slots on, and its first signature by two more slots. |

Both leave the evidence and the quick restart alone, so no claim can make a node need a majority. A claim beyond the bound is ignored instead of clamped: a part of such a lag protects nothing, and an honest peer whose clock is
hours ahead would delay every restart. A node without keys that has never reported is exempt, so joiners lose no time.

The first version made the later epoch the start epoch, so a slow restart in an epoch's last two slots lost 32 slots of votes. An existing test of an outage caught that. The lost votes of that epoch are all in the skipped slots,
so the argument of a quick restart applies: if the stored chain has justified the previous epoch, the committees are fixed and no validator has a second turn.

## A large lag beside a peer with the right time

In `mixed-restore` 25120247, two restored nodes were 19 slots behind. Each ended the other's `clock_mismatch`. Their other peers had the right time, but too little stake for their blocks to prove it. Those peers' stored votes
became due one slot after another, added up to half of the stake, and finality reverted.

Ignoring the clocks of waiting peers would let one hostile peer that claims to be current stop a restart of the whole network. Instead, once any peer's clock is far ahead, only presence counts toward half of the stake. No honest node
stores presence, so it is always of the signer's present time. A false claim costs nothing: signers either hold majority votes, which still count, or answer with presence.

## What is left

A margin covers no larger lag, and a stale peer with the right time is identical to a peer that lies. [P6](../docs/promises.md#p6-a-restart-costs-time-never-a-right-answer) lists the remaining cases. Two of them lie within the margin, and
the third option would close them there: a first head that is older by the lag, and a checkpoint that only the hidden slots of a quick restart contain.
