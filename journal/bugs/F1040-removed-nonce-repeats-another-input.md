# F1040: The remedy for a restored directory repeated the messages of another input

**Found by** an independent model-run test, `removed_nonce_repeats_other_input`. A restored publisher refused a new file, and said to remove its nonce if no lost payload was of that input. After that, the directory's growing log repeated three lines, with exit code 0.

**Cause.** The nonce belongs to the directory, but the condition concerned one input. Every other input adopted the new nonce, and forgot the slots that it had yet to check.

**Fix.** A begun input keeps its own nonce, so a removal affects only new inputs, which [search the chain](F660-publisher-with-an-old-state-directory.md#a-lost-directory). It adopts the new nonce only with a `--first-slot` after everything that it knows, so an old value in a unit file is no consent.

**Cost.** After a restore, the operator vouches for each begun input separately.

**Test.** `backup_from_before_an_input_is_refused_until_its_nonce_is_removed`.
