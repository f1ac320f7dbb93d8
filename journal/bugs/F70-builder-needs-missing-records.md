# F70: The builder never exited on a node that had just joined

An independent test of the fix for F51 found it. Through a node with `--history-slots 0`, all 10 lines were finalized, and the builder ran on.

**Cause.** It settled each bid with the history record of its slot. That node had no record for the rest of the 256-slot chunk in which it joined.

**Fix.** To choose a bid, the builder already counts its payloads along blocks that it checks against their roots. It now keeps the count
before each of a node's last 512 blocks. When one of them is proven final, that count settles all earlier bids. Records are needed only after
an outage or a restart.

**Test.** `builder_needs_no_history_record_of_the_blocks_that_it_has_seen` in `crates/cassowary/tests/api/publishing.rs`.

**Rerun** on processes: exit code 0, with 10 of 10 lines.
