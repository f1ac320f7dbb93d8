# F310: An obsolete bid blocked later runs of a publisher

An independent test of the clients found it. A `--keep-progress` run ended with a payload in the last slot of an epoch. A later run, on a node without that history, never bid.

**Cause.** The bid for the next slot, on the branch without that payload, was not before the finalized block, and stayed in the progress file. The next run needed its slot's record.

**Fix.** A bid for a finalized payload is dropped, also when a progress file is read. Its branch conflicts with finality, so it changes no count.

**Test.** `file_of_format_version_1_keeps_its_bids_unless_their_payload_is_finalized` in `crates/node/src/builder/progress.rs`.

**Rerun** on processes: the second run published its lines.
