# F62: `devnet` passed although its hostile peer never attacked

An independent test of the operator's tools found it, with a history of 4,096 slots.

**Cause.** The check was skipped unless a joiner had 8,192 slots to backfill, since a shorter backfill can end before it meets the peer.

**Fix.** Every hostile behaviour must attack, in every run. So that small runs with default flags still pass, the default hostile peer is left
out if it has no such backfill to attack. `links/small` had relied on the exception, and now has a history of 8,704 slots.

**Cost.** A scenario, or `--hostile`, with a short history or without a joiner can now fail with `Coverage`.

**Test.** `hostile_peer_must_attack_although_no_joiner_has_a_long_backfill` in `crates/testnet/src/checker/tests/`.

**Rerun** on processes: exit code 1, with `Coverage`.
