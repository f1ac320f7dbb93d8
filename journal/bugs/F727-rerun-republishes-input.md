# F727: A publisher that was killed at its exit published its input again

**Found by** an independent model-run test, `crash_before_exit_republishes_input`.

**Cause.** The progress file was removed before the exit, so that the input could be published again. No process can know whether its exit code has arrived.

**Fix.** One atomic write replaces the progress with the input's fingerprint, and an equal input is refused, as the wallet refuses an equal payment. Exit code 0 would hide that a deliberate repetition was dropped. Another `--state-dir` names a repetition, and is itself safe to rerun.

A file is named by its first message, which different inputs can share. A fingerprint therefore has the digests after 1, 2, 4, ... items, and a publisher reads until its input differs from each. With only the last digest, a live pipe would wait for the length of the longest earlier input.

**Cost.** A repetition needs another directory. An input that shares a prefix with a completed one gets no bid until up to twice that prefix is read, and is refused if that fills the spool's 4 GiB. Each completed input keeps under 1 KB.

**Test.** `completed_stream_is_refused_also_without_its_end`, for a rerun that adds `--keep-progress`, which a further test found. `completed_input_is_refused_and_others_with_its_first_message_are_published`, `fingerprints_show_a_difference_by_twice_the_common_length`.
