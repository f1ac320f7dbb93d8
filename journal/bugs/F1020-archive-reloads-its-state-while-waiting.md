# F1020: The state archive decoded its last state twice a second during a backfill (fixed)

A model's review of the code found it.

**Cause.** With the records of its next interval but not the blocks, the archive loaded its last state, failed at the first block, and repeated that after 500 ms.

**Fix.** It asks the history for the interval's blocks before it loads a state. That reads no disk.

**Test.** `archive_reads_no_state_while_its_next_blocks_are_missing`. It was not run on processes.
