# The relay's load, in a quiet slot and in a heal

## Problem

A following node used 69 to 99 ms of CPU time a slot against a target of 60, and a heal cost its hosts 3.5 times a quiet slot. On overloaded hosts the
network did not recover. Figures are for one follower and slot, from one run each, on an 8-core machine with emulated delays.

## A quiet slot

At 240 nodes a follower received 118 frames of messages and 24 announcements. About 55 of the 118 came from the batches of aggregates, sync votes and bids.

| Change | Its own gain |
| --- | --- |
| A block, key or PTC vote is announced to 8 peers only if a provider has failed to send it | 24 to 14 announcements. Narrow announcements for all had failed the test with half of the nodes hostile; these pass it. |
| Sync votes and late PTC votes wait 1.5 s instead of 0.6, and so travel with the aggregates | 7.7 to 5.5 batches with such votes, on a build that also had the other changes |
| The relay's heartbeat starts with the peer manager's tick | 12 timer wake-ups, by count |
| A sum of verified contributions skips the validator | Not measured. It also ends the double delivery of a vote. |

Announcements of sync votes first came after a third of a slot, overtook the slower pushes, and caused 4 pulls a slot. They now wait half a slot.

Rejected on paper: a longer wait for aggregates, since a wave needs one batch for each hop whatever the wait, and voters publish their own vote after 2 s; and two
providers instead of three, which leaves 4% of the nodes without an honest one among a fifth of faulty relays. The transport's deferral of packets gained more than all of this.

With every change of that time, the transport's and the stripes' too, the follower receives 100 frames of messages and 12 announcements, and uses 34 ms instead of 65. Release 0.3.0 uses 33.

## A heal, and overload

The scenario is `one-machine/heal` with 180 nodes, pinned to two cores.

| Loop | Change | Before | After |
| --- | --- | --- | --- |
| Every returned peer freed a redial for the next, so all returned within seconds | Redials pause for a slot after a random peer has returned | 7.7 connections in the first slot (`bootstrap_model`, 1,000 nodes) | 2.4 |
| Each collection timeout changed routes, and cycles counted up | 12 route frames a slot | 151 interest frames in the heal's slot | 17 |
| A returned peer added two providers of every group. A timeout avoided an honest next hop for 16 slots, which multiplied the collectors. | It replaces one provider of votes; the first backoff is 1 to 2 slots; no blame and no wide announcements under overload. Measured only together. | 157 and 163 frames of messages in the heal's two slots | 117 and 109 |

The last row has a price on virtual time (500 nodes, seed 61): with a tenth killed a node verifies 27 votes instead of 18, and the full head's p99 is 4 to 13 ms higher in
each of four runs.

Two savings were reverted because tests of the peer graph failed: no hints in the reply to a redial, after which some joiners found no holder in time, and no first
redial of a peer that has just timed out, after which 134 of 137 links across a healed partition remained.
