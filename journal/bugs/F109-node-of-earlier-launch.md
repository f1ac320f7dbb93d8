# F109: A node of an earlier launch made the builder repeat its input

An independent test of the fix for F51 found it. Two networks ran from one genesis state and the same keys, 16 slots apart: 50 payloads for 10 lines.

**Cause.** No signature covers `genesis_time`, so the other launch's finality verified, and settled each bid as not included.

**Fix.** The builder takes finality only from a node that reports the `genesis_time` of the network file, or one on which all its nodes agree.
Without that exception, a network file that differed from its only node's kept it from exiting. A server that lies about it, and replays such a
launch, still passes. All validators have then signed two conflicting finalized chains, which every promise excludes.

**Cost.** One small request for each node and slot while payloads are unfinalized.

**Test.** `finality_of_an_earlier_launch_is_ignored` in `crates/cassowary/tests/api/publishing.rs`.

**Rerun** on processes: 10 payloads for 10 lines.
