# F265: a former node of release 0.5.1 never sees the query for its keys

An independent test of the fix of [F147](F147-moved-keys-are-own-evidence.md) moved keys from two nodes, one of release 0.5.1, and finality stalled. No release has the bug.

That release reads the first 8 entries of a query, and keys that had left the other node before its finality stayed there. Keys without any confirmation now go first.

Test: `query_begins_with_the_keys_that_no_node_has_confirmed`.

Release 0.5.1 still confirms only its [latest removal](F210-second-removal-hides-the-first.md), and one sample in each exchange, which took 45 slots in a run on processes. The steps of a move therefore upgrade the former node first.
