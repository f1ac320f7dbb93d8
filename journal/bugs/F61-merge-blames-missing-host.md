# F61: `devnet-merge` blamed the nodes of a missing host

An independent test of the operator's tools found it: P7 violations for healthy nodes whose record file was left out.

**Cause.** The check of vote times counted every slot without a recorded vote as late.

**Fix.** It counts only the slots that the node's host has recorded.

The same test suspected that the merge fails if a host has both a `.jsonl` and a `.jsonl.zst` file. It did, and a launcher that is lost while
it compresses or resumes its file leaves both. The merge now uses the one with the newest record.

**Tests.** `only_recorded_and_undisturbed_slots_can_violate_the_vote_times` in `crates/testnet/src/checker/tests/`, and
`host_with_an_exported_history_resumes_after_losing_its_launcher` in `crates/cassowary/tests/devnet.rs`.

**Rerun** on processes: exit code 3, and no violation.
