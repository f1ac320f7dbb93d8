# K95: the simulator never compares digests in a run with a flood

A review of the checker found it. Digests are now compared until the flood begins. After that, each node's limits drop other messages, so the nodes do not hold the same ones, and only their heads are compared.
The four slots for digests stay: no promise times them while blocks are proposed.
