# K117: rebooted nodes wait for as long as finality stalls

Found in the project's records.

**The wait without end** is the fence. A rebooted node equals a restored snapshot, which can have reported any finality that the time allows, so an earlier report would break P2. Its keys resume with two thirds of the stake.
A quorum of half has a [counterexample](../recovery.md). Only the operator knows more, and has `keys accept-copy`.

**The 142 slots** after a reboot with 68% of the stake contradicted the documented two to three epochs. The manual was wrong. With barely two thirds, an epoch's last votes are included only in the next one, so each justification is an epoch late, and finality two.
These are the slots from the reboot to the first head in the readiness tests' network, for 12 start slots each:

| Stake that returns | Least | Most |
| --- | --- | --- |
| 80% | 68 | 99 |
| 68% | 132 | 163 |

The manual now says so. An earlier report would be below the fence.
