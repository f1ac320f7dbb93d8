# F209: only one target of a split of keys gets its former node's confirmation

An independent test of the fix of [F147](F147-moved-keys-are-own-evidence.md) found it. Release 0.5.0 resumes.

All keys of a network were dealt round-robin to four nodes. Three stayed in `intact_evidence`, and finality stalled. The former node named a fixed sample of 8 removed validators, and all belonged to the first target.

A waiting node now names up to 8 of its added validators in its status, and the former node's next answer confirms one. That takes two exchanges for any split.
A rotating sample was rejected, since a target with few of many keys would wait for thousands of slots.

Test: `former_node_confirms_every_target_of_a_split`. In the rerun on processes, finality resumed after 140 slots.

Cost: up to 72 bytes in a status. The former node keeps the bounds of all validators that were removed last in memory a second time.
