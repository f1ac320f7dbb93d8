# F1053: A lost directory repeated an input after another with its first message

**Found by** an independent model-run test, `lost_directory_repeats_input_with_a_shared_header`. After the directory was lost, Tuesday's file was published with `--first-slot`. Monday's, with the same header line, was then published again, with exit code 0.

**Cause.** The [search for an earlier run](F660-publisher-with-an-old-state-directory.md#a-lost-directory) was skipped once any input with that first message was complete.

**Fix.** Every input without a bid searches. The search ignores payloads with the directory's nonce, so an intact directory is not refused.

**Cost.** After a loss, or a removal of the nonce, each input with the first message of an earlier one needs a `--first-slot` after it. One value serves all.

**Test.** `lost_directory_refuses_an_earlier_input_after_another_with_its_first_message`.
