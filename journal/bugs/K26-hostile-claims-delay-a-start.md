# K26: one hostile key or peer delays a start

It is known from the design of [readiness](../readiness.md), and stays open. Presence that names a missing head extends the search from 2 to 16 slots. So does a claim of higher finality, since [F17](F17-restore-after-reorg.md).
A peer's false clock delays a first head by three slots, and for as long as it is the only peer that has answered.

| Attempt | Why it was rejected |
| --- | --- |
| Await only a head that a third of the stake names | After an outage, the newest block can be on one small node. The others would report an older head than before |
| End the search when the claiming peer fails to deliver | Presence is relayed, so the holder need not be a peer. A hostile peer can also deliver slowly |
| Ignore peers' clocks while the boot clock confirms the system clock | A snapshot of memory restores both, and the peers' clocks are then the only sign |

Each claim is also what an honest node sends in a run in which the wait prevents a wrong answer. The delays cost time only. `signed_head_that_nobody_serves_does_not_delay_a_restart` is expected to fail.
