# F58: The builder exited with 0 without publishing

An independent test of the clients found it: after SIGTERM with 93 of 100 lines unpublished, and for an empty `whole` input.

**Cause.** A signal was a success in both of the builder's modes, and every framing took an empty input for no payload.

**Fix.** With `--payloads`, a signal gives exit code 1 and says how to continue. A `whole` input is always one payload.

**Tests.** `restarts_continue_the_same_input_and_refuse_a_changed_one` in `crates/cassowary/tests/api/publishing.rs`, and
`each_framing_yields_its_contents`.

**Rerun** on processes: no success without the payloads.
