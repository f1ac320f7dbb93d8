# F748: a corrected clock was still reported as behind

The check `corrected_clock_reported_as_behind` found it. A node of a signer reported no head for 24 slots after the correction.

**Cause.** Only two timely blocks of peers ended the proof of the lag. Blocks that had waited for the slow clock also renewed it when they were imported.

**Fix.** A clock that is set forward discards the proof, and blocks that arrived before that prove nothing.

**Cost.** After a partial correction, a node can report until the next early block.

**Test.** `correction_of_the_clock_ends_the_proof_of_its_lag`.
