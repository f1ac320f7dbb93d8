# K78: lost epochs and slow heals on an overloaded machine

The project's own fault tests listed both.

**Lost epochs in `inactivity-leak`** break no promise. With 80 ms slots on a starved machine, an epoch's first block is replaced after some validators have voted for it. Voting again would be slashable. Two thirds are barely online in that
scenario, so the epoch is not justified, and the next one is. The promise is that the leak restores finality, not that no later epoch is lost. The scenario was not run again.

**The slow heals** predate two fixes, and had been repeated only with less load. They were now repeated unchanged, in the dev profile, at load averages of 81 and 97 on 32 cores:

| Scenario | Heads equal after, then | Now |
| --- | --- | --- |
| `long-partition` | 3.2 slots | 0.6 |
| `combined` | 4.3 slots | 0.9 and 1.2 |

The BLS networks had 400 ms slots and eight networks on 8 cores, and were not repeated. No heal can meet a deadline without the CPU time to verify the other side's blocks; [K22](K22-heal-at-24-nodes-a-core.md) is that limit at scale.
