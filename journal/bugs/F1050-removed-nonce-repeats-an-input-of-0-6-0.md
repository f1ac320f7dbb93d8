# F1050: The remedy for a restored directory repeated an input of 0.6.0

**Found by** an independent model-run test, `removed_nonce_repeats_input_of_0_6_0`. A backup of 0.6.0 was restored, a new input was refused, and the nonce was removed as the error says. The backup's log then repeated lines, with exit code 0.

**Cause.** [F1040](F1040-removed-nonce-repeats-another-input.md) lets a begun input keep its nonce, but a file of 0.6.0 got one only when its own input ran. It adopted the new nonce, and that nonce's first slot.

**Fix.** Each start writes the nonce and the first slot to check into every progress file that has none, before it can refuse anything. Deriving only the nonce from the stream ID would not do: the stored root has moved past the lost payloads by then.

**Cost.** One write for each file at the upgrade. A file of format version 1 becomes version 2.

**Test.** `input_of_a_backup_of_release_0_6_0_is_refused_also_after_the_nonce_is_removed`.
