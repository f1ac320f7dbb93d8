# K1: restored and stale nodes take each other for evidence

Closed for finality by [the fence](../recovery.md): no node without a matching marker reports less than the time allows, however much stake was restored. Test: `snapshots_and_stale_majority_keep_their_finality`.

After a snapshot and a reboot, the quorum could still release a key whose lost source no member held.

**Fix (0.7.0).** A snapshot leaves no trace on the disk, but the votes that it has lost are on other nodes. A record becomes suspect once gossip or fork choice has a vote of its keys that it lacks, and no quorum releases a suspect key.
An intact record has all its votes, so a network still resumes by itself after a power loss. Test: `quorum_releases_no_record_that_lacks_a_vote_of_its_keys`.

**Cost.** A snapshot whose stake finality needs now waits for `keys accept-copy` in a stall, like a restore from files. A separate signer sees only votes of the last two epochs.

**The limit** is a node that was cut off from the whole quorum from its snapshot on. `snapshot_without_a_holder_in_its_quorum_equals_a_power_loss` gives it the inputs of a power loss after which 70% of the stake returns.
A wait there breaks the promise that two thirds resume by themselves: nobody votes, so nothing is ever justified.

| Option, on paper | Why not |
| --- | --- |
| No quorum, or one of all stake | One absent validator would halt the network until every operator runs the override, which checks less than the quorum |
| Bound the lost source by the quorum's highest target | That epoch can never be justified once its votes are too old to include |
| Let the quorum's presence justify an epoch, as a view change does | No key would need an old source. Presence is not slashable, so finality would lose its accountability |

## Until release 0.5.3

An independent test of release 0.4.0's candidate restored three of eight nodes beside two that had been cut off. Together they had over half of the stake, so they became
current. Finality went from epoch 2 to 0, and 190 of 512 validators were slashed.

### Cause

A restore was assumed to be identical to an outage, after which a majority must resume. That holds only for a snapshot of a device.

| Restored by | Inode | Birth time | Change time |
| --- | --- | --- | --- |
| `rm`, then `cp -a` | Can be the same | Later | Later than the last write |
| `cp` over the file; `rsync --inplace` | The same | The same | Later than the last write |
| `rsync -a`; `tar x`; `mv` of a backup | Another | Later | Later than the last write |

### Fix

Each write of the signing record appends a stamp with those three values, under the same fsync. A start that finds other values sets a flag, which later stamps carry until the
node has caught up. A change time that is too old is no sign, since a power loss causes it.

A flagged node marks its presence, and needs over a third of the stake from unmarked signers, or nearly all stake [after a short outage](F99-all-validators-restored.md). Any two thirds that finalized a checkpoint include one of them.
The mark is the top bit of the head slot, because release 0.4.0 bans the sender of a changed message. Votes count as unmarked: a node votes only after such evidence. Keys that were added to a directory are marked, since they have voted elsewhere.

The first version also marked a node whose data directory lacked its recorded head. A power loss of all nodes does that to every node, and with one validator offline
none resumed. The head must now be over eight slots behind.

Tests: `copied_and_stale_majority_is_silent_until_it_reaches_intact_nodes`, `copies_of_all_directories_resume_with_all_stake_or_after_they_are_accepted`,
`majority_resumes_after_every_node_has_lost_its_newest_block`, `a_record_counts_as_a_copy_after_a_restore_by_any_file_tool_and_only_then`, and the simulator's `file-restore` family. In the rerun no node reported less than epoch 2.

### Cost

A `chown` or `chmod` of the record counts as a copy. If two thirds of the stake are copied at once and over 5% is offline or the outage is long, the network needs `keys accept-copy`.
Each write of the record has one more `pwrite` and two `statx` calls.

### What stays open

A snapshot keeps all three values. `snapshots_and_stale_majority_keep_their_finality` is expected to fail, and `majority_resumes_after_an_outage_beside_stale_hosts` gives
the nodes the same directories, clocks and peers in a run in which they must resume. The rule of a third also has no margin for signers that lie about being intact.
