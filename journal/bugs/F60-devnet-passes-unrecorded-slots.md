# F60: `devnet` passed slots that it had not recorded

An independent test of the operator's tools found it. A run that was suspended for 44 of 48 slots passed, as did one that was resumed late.

**Cause.** The checker took the time of a host's last record for the number of its recorded slots.

**Fix.** A thread of the launcher reads the clock every 100 ms, and records each step of over a slot and over 2 s as a gap. A resumed launcher
begins at its predecessor's last record. A gap makes the run incomplete, unless the scenario declares a kill or pause of the whole host for
that time. The supervisor's own loop cannot serve as the clock, since it waits for disks while the recorders go on.

**Cost.** The record format is version 3. Version 2 is still read.

**Tests.** `run_whose_launcher_was_suspended_or_absent_is_incomplete` in `crates/cassowary/tests/devnet.rs`, and
`gap_in_the_records_is_incomplete_unless_the_host_is_scheduled_to_be_down` in `crates/testnet/src/checker/tests/`.

**Rerun** on processes: exit code 3, with 4 slots recorded.
