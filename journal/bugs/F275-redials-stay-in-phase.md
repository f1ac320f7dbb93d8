# F275: the rare redials of lost peers stayed in phase

An independent test suspected it from the code, and a test of the peer manager showed it. It was not run on processes.

A node with enough peers redials all but the newest 8 lost peers once in 8 slots. A partition makes all nodes lose their peers at once, so those dials all fell in the same slot.
If the newest 8 were dead, a heal could go unnoticed for up to 8 slots.

Each pair of identities now has its own phase in that interval. With only a few live peers among the rest, a heal can still take several slots.

Test: `rare_redials_of_peers_that_were_lost_together_cover_every_slot`. Cost: none.
