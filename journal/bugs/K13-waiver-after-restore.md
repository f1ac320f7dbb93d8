# K13: `--waive-evidence` reverts finality after a restore or on a wrong clock

It was reasoned from the documents, which only warned. The flag applied to every start, also one that followed a restore months later.

A node whose record is [a copy or lost](K1-restored-majority.md) now ignores the flag, and the flag no longer overrides `clock_mismatch`. What it still covers is a node with its own record and floor, which reverts nothing and signs nothing slashable.
If the missing stake runs elsewhere, that node is one side of a partition, as if it had never stopped. `keys accept-copy` is the way out for a copy. It applies to one copy and cannot stay in a configuration.

Test: `copied_and_stale_majority_is_silent_until_it_reaches_intact_nodes`. A restored snapshot still obeys the flag, as part of K1.
