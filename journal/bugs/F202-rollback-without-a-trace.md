# F202: a return to an original directory is not detected

[The marker](../recovery.md) detects a return at one path in one boot. The check `original_keys_directory_signs_surround_vote` showed the rest on processes: the copy ran on another machine, the original returned while it was cut off, and about 30 of its 77 validators were slashed.

**Cause.** A matching marker of any age lifted the fence.

**Fix.** It [expires](../evidence-age.md#when-a-marker-expires) after four slots, also in a pause. The node is then fenced as after a reboot, but without the bounds on sources and finality if other validators confirm the marker. A separate signer asks for a third of the seats in its nodes' recent blocks.

**Cost.** A stop of over four slots loses its votes, and those of the epoch in which it ends if that is a later one or finality stalls. A node that returns without a third of the stake beside it waits four more slots and is fenced. So is a network that returns from an outage with under two thirds, which then needs `keys accept-copy`.

Any vote of the copy that the original sees makes its record suspect, as in [K1](K1-restored-majority.md), and fences its keys and reports whatever confirms the marker (`original_that_is_its_own_quorum_is_silent_beside_a_peer_with_a_vote_of_its_copy`).

**The limit** is a quorum or a running third that has no vote of the copy. The original then has the inputs of a long stop (`original_whose_copy_has_run_elsewhere_equals_a_long_stop`). Beside a quorum, a wait would halt a network that was stopped as a whole.
Beside a running third, it would take a network with 50 to 67% of its stake below the majority that the leak needs. `touch` closes both.

**Tests.** `cut_off_originals_with_a_majority_are_silent_until_they_have_the_chain_of_their_copies`, `originals_do_not_confirm_each_other_beside_a_running_minority`, `original_beside_the_network_repeats_no_vote_of_its_cut_off_copy`, `stop_in_a_stall_needs_no_confirmation_until_the_second_epoch_after_it`,
`a_long_stop_sets_a_fence_unless_other_validators_have_extended_the_chain`.

## Until release 0.5.3

An independent test of the operator's tools set both directories aside with `mv`, ran the node on an accepted copy, and then moved the originals back. Cut off with a stale node, it went from finalized epoch 5 to 0.
The files were those that the node had written, so their stamps matched. A plain `cp` of an earlier release's files over existing ones, without `node_key`, passed too.

### Fixed: the partial `cp`

A node writes a file in the slot that its contents name. A record without a stamp now counts as a copy if it or `last_current` was written later.

Test: `backup_without_a_stamp_is_a_copy_whichever_files_it_overwrites`. On processes, release 0.5.1 had 10 of 64 validators slashed. With the fix the node waited in `intact_evidence`, and none was.

Cost: the first start after an upgrade from 0.4.0 or earlier finds a copy if the file system's clock was over 2 s ahead of the node's, or `genesis_time` has been lowered.
Release 0.3.0 has no `last_current`, so its record still overwrites another of that release unnoticed if it has no validator, or is under two epochs old.

### What stays open

An attempt took a directory for renamed if its change time was after the node's last write and differed from its modification time, and its parent had changed no earlier. It detected the reported rollback on processes.
It was undone, because [a `chmod` in a start script halted a network](F262-chmod-passes-for-a-rename.md). A second attempt also required that the record had been read since its last write. By design it misses every rollback with `noatime`,
and a backup of a stopped node, a `chmod` of its directory and a new file beside it set the same times as the rollback.

An original can also stay at its path while a copy runs elsewhere. Its node then has the files, times and peers of one that was backed up and stayed stopped, which must resume. The steps of a restore therefore mark the record.
`return_to_the_original_directory_after_the_use_of_a_copy_is_detected` is expected to fail.
