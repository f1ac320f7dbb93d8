# K94: the simulator's check of P5 has exceptions

A review of the checker listed them.

| Exception | Now |
| --- | --- |
| The timer restarts whenever the set of disturbed hosts changes | Only when a host returns. A new fault on one host no longer hides a disagreement of the others |
| A host with a wrong clock is left out | It stays, since the promise assumes clocks. [K11](K11-slow-clock-trails-head.md) has a test of its own |
| A host that reports no head is left out | It stays. Such a host has no head to compare, and the check of recovery bounds its silence |
| The check pauses during a link fault, a splitting attack, or while only disturbed hosts connect two others | It stays. The two slots count from the delivery of honest votes, which each of these prevents |
