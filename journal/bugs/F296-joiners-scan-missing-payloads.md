# F296: in a long stall, joiners spend their time searching for payloads

An independent test of the operator's tools let four empty nodes join a chain with 15,000 unfinalized blocks and 2 s slots. Some used a whole core, and imported four payloads a second.

**Cause.** After each status, the search for a peer's other payloads visited up to 16,384 missing ones, with an ancestor lookup each, only to leave them all to the fetches of head payloads.

**Fix.** That search waits while the peer's head builds on over 256 missing payloads. The search for head payloads ends at the slot of the peer's head.
That alone left a joiner slow in four of five runs, so iterations now also [skip the tombstones](F297-quadratic-catch-up-after-a-fork.md) of the payloads that have arrived.
One of six runs then still failed, because the test for a backlog ran in each poll. It now runs once for each status.

**Test.** `search_for_other_payloads_waits_for_a_backlog_of_head_payloads`. In ten reruns on a loaded machine, all four joiners were current after 19 to 57 s. Before the fix, none was after 60 s in two runs.
One joiner can still read up to a million index pages, where the others read 3,000; that cause is unknown.

**Cost.** In a long catch-up, the payloads of forks arrive last, after a further status.
