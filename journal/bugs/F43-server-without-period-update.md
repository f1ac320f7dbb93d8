# F43: A node without backfill stopped the light client

An independent test of the clients found it. A node that had joined with `--history-slots 0` served the live updates, and the client printed none.

**Cause.** The node lacks the best update of the period in which it joined, and its 503 ended each round before the live updates.

**Fix.** The round goes on after that refusal. At the next period, the committee comes from the bootstrap of the newly finalized block; the
client's own bootstrap already proves its root. A refused range of periods is asked for again as one period.

**Cost.** With such a server, the optimistic header waits at the first period boundary until a block of the new period is finalized.

**Test.** `missing_period_updates_do_not_stop_the_client` in `crates/cassowary/tests/api/light_client_faults.rs`.

**Rerun** on processes: exit code 0, after 33 optimistic lines.
