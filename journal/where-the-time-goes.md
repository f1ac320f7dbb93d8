# Where the time goes at the production load

## The question for separate machines

One machine of 32 cores holds about 250 nodes with a million validators, and a block then takes two hops. Only more machines show:

- whether 200 ms to the head and 400 ms to the full head hold under BLS at 10,000 nodes, where every hop checks a signature, and what a follower's aggregates cost;
- how long 500 joiners take when they fetch a million keys that genesis lacks;
- what a kill of a tenth, a partition across an upgrade and a late 15% cost at that size.

A run of 1,000 nodes comes first, to size the hosts and to find what would waste the large one.
