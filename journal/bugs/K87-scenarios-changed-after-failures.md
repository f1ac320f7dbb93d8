# K87: four scenarios had been changed after a failure

Known from their commits. Three of the first forms were run again.

| Scenario | First form | Result | Now |
| --- | --- | --- | --- |
| `faulty-relays` | 6 faulty nodes of 12, five of which must attack | Passed with each of four seeds | Shipped again, unchanged, as `half-faulty-relays` |
| `crash-loop` | 160 slots, then 256, then 320 | Fails, as on 0.4.0: the joiner is at 77% near the end | The first form is wrong. Its 17 MB take 68 s at 2 Mbit/s. The run has 80 s, and for the first 40 the joiner is killed every 1.7 s. An independent check found that 256 slots suffice, so that form is shipped again. It has the same faults, rate and checks. |
| `disks` | No download limit | Passed once | The limit stays. It changes no fault and no check, and only keeps a withdrawn range visible until the next status request. |
| `inactivity-leak` | 16 slots fewer | Not run again: it takes 24 minutes | [fault-testing.md](../fault-testing.md) shows that the first form demanded a finality lag of 3 epochs, where the rules allow no less than 4. |

That check found the other three as strict as their first forms, `inactivity-leak` only by reading.
