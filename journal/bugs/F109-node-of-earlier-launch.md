# F109: A node of an earlier launch made the builder repeat its input

An independent test of the fix for F51 found it. Two networks ran from one genesis state and the same keys, 16 slots apart: 50 payloads for 10 lines.

**Cause.** No signature covers `genesis_time`, so the other launch's finality verified, and settled each bid as not included.

**Fix.** The builder takes finality only from a node that reports the `genesis_time` of the network file, and exits with code 1 if all report another.
The first fix also accepted a time on which all nodes agreed, so a publisher whose nodes were all of another launch published there, and exited with 0.

From chain version 2 on, the genesis block commits to the time. Under version 1, a server that lies about it and replays such a launch still passes. All validators have then signed two conflicting finalized chains from one genesis block, which every promise excludes.

**Cost.** One small request for each node and slot while payloads are unfinalized.

**Test.** `finality_of_an_earlier_launch_is_ignored`, `publisher_whose_nodes_are_all_of_another_launch_bids_nothing`.

**Rerun** on processes: 10 payloads for 10 lines.
