# F257: A rejoin's failed copy of its payloads left the disk full

An independent test of the fix of [F253](F253-rejoin-deletes-payloads.md) found it. A node had 30 MB of unfinalized payloads on a disk of 50 MB. Its start with `--checkpoint` filled the disk, and then no option and no release could start it.

**Cause.** The partial copy stayed until the next append to the same file.

**Fix.** A failed copy is cut off before the exit, and the error names the ways to continue.

**Test.** `rejoin_that_cannot_copy_its_payloads_keeps_them_and_frees_the_copy`.

**Rerun** on processes: each such start still exits, and leaves the disk at 30 MB. With `--payload-retention 0` the node rejoins, and after a restart with the default it completes its history. A start without `--checkpoint` fills that disk too, as it archives the same payloads.

**Cost.** Release 0.5.1 rejoined on that disk by deleting the payloads. The node cannot know before the jump whether a peer has them, so that is now the operator's decision.

## A copy that just fits

A further independent test found that such a copy is committed, and can leave no space for the checkpoint's state. No option freed it.

**Cause.** The retention counted from the stored anchor, which precedes the whole copy and could not move.

**Fix.** Before the copy, a rejoin removes each payload file that has no payload within the retention of the new checkpoint, whose state is verified by then. Undoing the copy after the failure would be unsafe: a write that reports an error can still have stored the new finality, and then the copy is the only one.

**Tests.** `retention_of_zero_frees_a_copy_that_left_no_space_for_the_state`, `pruning_before_a_jump_keeps_every_retained_payload_across_a_crash`.

**Rerun** on processes, on 11 disk sizes around that of the copy, each with a failed start and then one with `--payload-retention 0`. 0.5.2 exited again on 3 of them, including the one where the copy just fits. With the fix the node rejoined on all 11, and reported no damage.

**Cost.** Payloads outside the checkpoint's retention are deleted even if that start then fails.

If the copy's last sync fails, the next start counts its payloads as damaged, and copies them again.
