# K2: a restore with the clock set back looks like a quick restart

A limit, which `docs/promises.md` states. `resumed_snapshot_of_the_memory_equals_an_earlier_partition` gives the node identical inputs in two runs. Once the clock is corrected, the jump sets a fence: `clock_jump_sets_a_fence_although_the_marker_matches`.

A snapshot keeps every answer, nonce and lease that the process had, so it can be taken just before any signature. Only a round trip for each signature and report would differ, with a nonce from outside the snapshot.
A wait for that breaks two promises: a cut-off node goes on reporting, and a node with a majority finalizes or leaks without any peer.

| Attempt for 0.7.0 | Result |
| --- | --- |
| An isolated node [stops signing](K7-duplicate-signs-before-detection.md) | Kept. It ends the signing after an epoch. In the readiness tests' network, 59 of 77 keys still signed a slashable vote |
| A node with under a quarter of the keys stops after two slots without a peer's status | 5 of 77 keys, so still a loss. It failed 5 of 248 readiness tests, two of them for the promise that a quick restart votes without peers. Not kept |
| A generation ID of the virtual machine | Not built. The test machine has neither `/dev/vmclock0` nor a PTP clock, and cannot resume a snapshot, so no test could have shown it. It would not cover a process's checkpoint either |

## Until release 0.5.3

An independent test restored cut-off nodes and set their clocks back by the backup's age. They reported the old chain and false 404s, and validators proposed twice.

The age of `last_current` came from the system clock. The file now also has the boot's ID and the slot's start on `CLOCK_BOOTTIME`. A restart is quick only in the same boot, within four slots on both
clocks, and if the record is [no copy](K1-restored-majority.md). Any start in the same boot also computes the slot on the previous process's clock, and waits for evidence that is newer.

Tests: `snapshot_with_a_clock_that_is_set_back_allows_no_quick_restart`, `recent_copy_or_a_reboot_allows_no_quick_restart`. In the rerun the restored node stayed silent.

Cost: a restart across a reboot, and the first after an upgrade, needs evidence and a new block.

A snapshot of a machine's memory restores both clocks, so every input equals that of a quick restart at the earlier time. `snapshot_of_a_whole_machine_reports_no_older_head` is expected to fail.
