# K98: The devnet checker's excuses of convergence

A review of the checker listed them.

| Excuse | Result |
| --- | --- |
| P5 omits a restarted node until its first head, however late | Removed. The first head is due once no fault or start has happened for the time that the end of a run allows. With old or lost keys, that counts from the next finalization, for which the node has to wait |
| P5 omits a node until two slots after its own pause, clock or descriptor fault | Kept. Those are P5's two slots. A paused node reports nothing. Heads during a clock fault remain unchecked |
| A heal within two slots of the next partition or of the end is not checked | Kept. Its two slots never pass on a whole network, and `heals_checked` does not count it |

**Test.** `late_first_head_fails_the_run` in `crates/testnet/src/checker/tests/`.
