# A quick restart from a backup

## Problem

A node that was current in one of the last four slots restarts without evidence, so that restarts work in an even partition. Its directories can be a backup from those slots. The first
version assumed that four slots hide little. They can hide a heal, and with it another chain's finality and the votes for that chain. Three rules were added against that, one after
each failure, and the [independent check](independent-check.md) still reverted finality and got validators slashed.

An intact node that was killed at the moment of the backup sees exactly what the restored one sees. No rule that runs only at the start can let one continue and stop the other.

## Options

Only the last was built. The costs of the others are by reasoning.

| Option | Cost |
| --- | --- |
| Require a majority for every restart | Every node that restarts in an even partition is silent until the heal. |
| Require a third of the stake while finality lags (the previous rule) | Unsound: restored nodes supply that third to each other. It also silenced smaller sides. |
| Assume the worst for each key that had a duty in the hidden slots | The hidden chain can have other committees, so that is every key. Its source can be the previous epoch, so no restarted node votes until the heal. It does nothing for reported finality. |
| A record that disqualifies itself before finality advances | The backup already has the older record. |
| Report all finality four slots late | 48 s on every epoch of a healthy network, and nothing for votes. |
| **Each record limits the next four slots** | Finality and votes wait up to four slots after a heal, on the side that was behind. |

## The limits

A limit is a promise of the running node to every backup of it, so it can only fall. The node enforces it in the two places that already hold things back for an fsync: the finality floor and the
outbox of signed messages. There is no new timer, and the three earlier rules are gone.

**A limit has to be a forecast.** With 73% of the stake online, an epoch is justified in its last three slots, after the limit of the next epoch's first slot is written. A limit of "what the head implies now"
would hold back the whole network's votes at each such boundary, and an attacker with a quarter of the stake could cause that. The limit therefore counts the epoch's remaining committees as voting. If they do not, it falls.

**The next process keeps the limits.** Otherwise it could report the other chain's finality at once, and be replaced by the same backup. That is the wait `finality_limit`.

**A first head was still too old.** With limits alone, the reproduction gave slot 137 after 140. I first took that for inherent. But a node can sign without reporting, and a block of the start slot or later is newer than
any head that it has lost. In an even partition that takes two slots on average. A node that reaches no proposer now answers 503 instead of repeating an old head.

**Hidden votes in other committees.** A quick restart voted in its start epoch if its *new* chain had justified the previous epoch. A node that is restored into the other side of a long partition has voted in other committees.
The condition is now on the recorded limit. This was found by reading; five such restores on real processes did not trigger it.

Real processes, 8 nodes with 250 ms slots on one 8-core VM. Three nodes are restored from backups that hide a heal and are cut off, several times in one run of each build:

| Build | Finality | Slashed | First heads older than the node's last |
| --- | --- | --- | --- |
| Before | Reverts in 889 status answers | 11 | 4 |
| Limits | Holds | 0 | 2 |
| Limits, and no head before a new block | Holds | 0 | 0 |

A first comparison ran at a load of 80, where the old build did not fail either, and was discarded.

## Two restores within four slots

A process that has lost the record does not know its limits. If it reports unexpected finality at once, and the recent backup is then restored, finality reverts. I first stated that as an assumption, because closing it
seemed to delay every joiner. An independent check then reproduced it on real processes, in 1 of 16 tries. But a node that has a floor, or keys without a record, knows that it is no joiner. It now assumes the lowest limits
for its first four slots. A restart across an advance of finality therefore takes up to four slots instead of under one. Only a directory that has never been used is still exempt. The first version applied those limits to every slot before the
fourth, so a start on a fast clock silenced the node until the real time had caught up; a fixed seed of `clock-restore` caught that.

That left one gap, found by reasoning. If two recent backups differ in whether an epoch can still be justified, a restart from the older one kept the forecast that the newer one had withdrawn.
The lowest limits now also apply to the slots that the record covers (`older_backup_does_not_use_a_forecast_that_a_newer_one_has_withdrawn`). After a restart in an epoch's last three slots, or across its end,
the new finality and the new epoch's votes wait until the fourth slot after the start. Whether the validators vote in the start epoch still depends on the recorded limit, since the lowest one would cost them that epoch.
