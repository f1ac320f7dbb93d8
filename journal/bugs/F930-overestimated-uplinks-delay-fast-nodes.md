# F930: Relays that overestimate their uplinks delayed a fast node by slots (fixed)

It was found when a change of acknowledgements made one seed of `relays_that_overestimate_their_uplinks_make_no_fast_node_miss_a_payload` fail. More seeds showed it without that change too.

**How it showed.** Four of eight nodes have measured uplinks of 1 Gbit/s, which then fall to 1 Mbit/s. With worldwide delays, in 8 of 60 seeds a fast node got a payload of 2 MB after over 6 s. No answer was wrong.

**Cause.** If the frames of all sources have queued, a node takes the queue for [its own](../shared-queues.md), and delays repairs by twice the payload's lag. One source with a short queue refutes that, but only a repair adds a source.
With three slow sources, the lag grew faster than the time, and the node asked nobody for 12 s. Three hostile parents could do the same by trickling.

The delays of over 20 s were the test's: it took the last delivery of a payload, and its nodes accept a header again once they have forgotten it. It now takes the first.

**Fix.** One stripe is a probe, whose lag is bounded. If its repair meets no queue, a longer lag ends.

| The probe's bound | The lag ends | Seeds of 60 over 6 s | Stored p99 in ms behind a true shared queue, three seeds |
| --- | --- | --- | --- |
| None, as before | | 8, with repeated deliveries | 349, 341, 332 |
| 250 ms | Never | 6 | 569, 650, 491 |
| 1,000 ms | Never | 6 | 423, 349, 332 |
| 250 ms | At any quick repair | 0 | 567, 747, 609 |
| 1,000 ms | At any quick repair | 2 | 521, 600, 516 |
| 750 ms | At the probe's, if it is above the bound | 0 | 442, 516, 345 |
| **500 ms** | The same | 0 | 373, 467, 403 |

The last column is `simulate-network --nodes 240 --payload-kib 1454 --warm-up-slots 3 --slots 2 --bls-delays --cpu-slowdown 5 --nodes-per-machine 40 --machine-datagram-rate 120000`.

**Cost.** About 70 ms of that p99.

**Test.** `queues_of_all_sources_do_not_postpone_a_repair_without_end`. No run on processes showed the bug.
