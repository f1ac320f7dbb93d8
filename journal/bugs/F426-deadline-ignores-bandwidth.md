# F426: `devnet` failed joiners that used their whole link

**Cause.** One deadline served every node, and grew only with the slots of the history. It ignored payloads, the checkpoint and the links.

**Fix.** `checker/deadlines.rs` gives each node one deadline for its head and one for its history. Each takes the longer of the former verification time and twice the
transfer time. The report's bandwidth bound now uses the same rates. A run without links or limits keeps its deadlines, but for 1 s for each 200,000 validators.

A longer deadline can end after the run, and is then not checked. The head and finality have their own, shorter one for that reason, and `joiners_due` can be required in `min_counts`.

**Tests.** `checker/tests/deadlines.rs`.
