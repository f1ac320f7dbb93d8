# K67: two unexplained delays at a start

The project's own measurements had left both unexamined. Their logs no longer exist, so neither cause is proven. Neither breaks a promise.

**Over 1% of 100 nodes had no sample in slots 0 and 1.** In a network that starts as a whole, a node reports no head until it has seen over half of the stake and
has searched two slots for a newer chain. That is the documented wait. In a new run of 4 nodes with 12 s slots, the two whose logs were read became current 24 s after their start.
A host that starts or connects late thus has no head in the first two slots.

**The slowest quick restart took 2.5 s.** That is a fifth of a slot, and the promise is about one slot. The record puts the time before the node's first wait, which is when it opens
its directories and does not yet depend on peers. In the new run, on release 0.4.0 with 300,000 validators, 11 restarts restored the chain within 0.32 s of opening the network, so it did not repeat.
