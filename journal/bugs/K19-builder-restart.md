# K19: A restarted builder published its input again

It was a documented limit. The builder stored nothing, so a restart included payloads twice, and could not reveal a bid that had won.

**Fix.** A progress file holds the finalized count, the bids of unfinalized slots and a hash of the offered payloads. A reveal waits
until it is durable. Only a revealed payload can be included, so the bid itself waits only [for a limited time](F241-bid-precedes-its-record.md).
The first payload names the file, so another input can run in between. The directory is locked, because two processes with one key could
sign the same bid and both count it. Success removes the file, so that a repeated command publishes again; see also
[F69](F69-stopped-pipeline-republishes.md) and [F71](F71-two-inputs-count-one-payload.md).

**Rejected.** Recovering the position from the chain cannot tell a restart from a deliberate second publication of equal bytes.

**Cost.** A writable directory, and a synced file write for each round of bids. `publish_payloads` has another signature.

**Tests.** `restarts_continue_the_same_input_and_refuse_a_changed_one` and
`restarted_builder_reveals_its_earlier_bid_and_excludes_a_second_process` in `crates/cassowary/tests/api/publishing.rs`.
