# K101: The devnet checker's excuses of answers

A review of the checker listed them.

| Excuse | Result |
| --- | --- |
| A 404 for a slot before `--history-slots` | Removed. It violates P4, as does a 404 for a light client's history request, which was only counted |
| Flips are only counted | Kept. A late vote can rightly flip a head, so no promise bounds their number |
| Failed light-client requests are only counted | Kept. A failure is no answer, and scenarios kill and flood the nodes that get the requests |
| A node that was disturbed shortly before the end need not catch up | Kept. No promise bounds that time, and its answers are still checked |

**Test.** `slot_beyond_the_history_limit_must_get_503` in `crates/testnet/src/checker/tests/` replaces one that expected the 404 to pass.
