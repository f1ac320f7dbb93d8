# K21: ex-ante reorgs orphan honest blocks

The project's own simulator measured it: with just under a third of the stake, an adversary orphans 22% of honest blocks, and causes 77 flips from full to empty in 1,000 slots.

It breaks no promise. An unfinalized block is not promised to stay. In those runs every node has the same head for the same messages, finality never reverts, and it is late by one epoch at most, in 1% of
the epochs. The brief's failure is a head that flaps because votes and payloads are late; the family `flapping` covers that, has no flip, and fails on one. These flips follow the adversary's own blocks and votes.

A remedy is another rule, such as a larger boost, which trades ex-ante for ex-post reorgs. The figures stay in [figures-0.3.0.md](../figures-0.3.0.md#attacks-on-fork-choice).
