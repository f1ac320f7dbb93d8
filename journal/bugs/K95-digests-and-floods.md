# K95: the simulator never compares digests in a run with a flood

A review of the checker found it. Digests are now compared until the flood begins, and [once finality has passed it](K132-digests-after-a-flood.md). In between, each node's limits drop other messages, so the nodes do not hold the same ones, and only their heads are compared.
The same holds on processes: beside `stale-forks`, digests still differ after the honest proposers pause, because the flooder goes on signing blocks and the fork budget drops other ones on each node. That breaks no promise,
since P1 is about nodes with the same messages, and a dropped block is fetched once a vote or a peer's head names it.
The four slots for digests stay: no promise times them while blocks are proposed.
