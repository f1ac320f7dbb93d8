# F118: Peers' refusal ended a slow download of the checkpoint

An independent test of the fix of F96 found it, before any release had it. A joiner exited after 60 s of a healthy
download, because its peers no longer kept that checkpoint.

**Cause.** Whichever download ended first decided the join, also with an error.

**Fix.** While the URL can still deliver, a refusal of the peers is a warning, and they are asked again after 10 s.

**Test.** `refusal_of_peers_counts_only_after_the_source_has_ended` in `crates/node/src/join.rs`. On processes, the
joiner is synced after 79 s.

**Cost.** With an unreachable URL, a checkpoint that peers refuse is a repeated warning, and no exit.
