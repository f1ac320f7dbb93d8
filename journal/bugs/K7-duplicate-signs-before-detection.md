# K7: a second node with a copied record signs before it detects the first

Fixed for the usual case, in which a machine is cut off and its operator starts a copy. The rest is a limit.

**Fix.** Two rules meet in time:

1. A node stops signing after an epoch in which under a quarter of the stake has voted on blocks that it holds, unless a majority has signed presence. It keeps its permit, so it still detects duplicates, and resumes four slots after a heal, by when it has the copy's votes.
2. A copied record waits for two whole epochs. A connected original votes in the first, and one that is cut off stops in the second. A snapshot counts as a copy once the node sees a vote that its record lacks.

The copy's wait ends if no block since its start has two thirds of the sync seats, because the network then needs its stake. It is skipped for a restore in place, and `keys accept-copy` ends it.
An import needs no wait of its own: the export has stopped the source, or it has no recent history and waits already.

**Cost.** A moved or restored directory loses two more epochs of rewards. An isolated side builds no fork after an epoch, and loses four slots after the heal. If such a node restarts, it reports nothing until then. A network that has lost three quarters of its stake makes no blocks without `--waive-evidence`. It could not finalize before either. Under chain versions 1 and 2 its absent stake did leak, which now needs that option, also after an upgrade that lowers `majority_percent`.

| Option | Result |
| --- | --- |
| The isolated node gives up its answer | On paper: it would report no head, and miss P5 by the time of a new answer |
| Revoke the permit meanwhile | On paper: a new permit observes stopped duplicates again, and would release them |
| Any recent marker at the path skips the wait | My first version. A standby that runs as a follower has one. The marker must now be that of a signing record in use |
| Count the isolation from the last answer | In the first fix. An independent model-run test was slashed after a quick restart, which is an answer without evidence. It now counts from the last block with a quarter of the sync seats |
| A copy's own marker proves a restore in place | In the first fix. That test was slashed after a `touch` of a waiting copy. The marker must now name the same keys in use ([F1010](F1010-marker-of-unused-keys-skips-the-wait.md)) |
| All of a signer's nodes confirm a duplicate | In the first fix. In that test one node healed and signed, while two that were cut off outvoted its evidence. Those now report that, and do not count |
| The estimate alone decides | In the first fix. Its noise stopped one of four equal nodes in the check `interrupted_catch_up_freezes_head`. A node whose own keys have two ninths of the stake now never stops, so the fix is reliable up to a fifth |
| Stop below a third, or below half | Not built. A side of that size is no longer one machine, and the estimate's noise would stop honest networks near the threshold |

**Tests.** `copy_signs_only_after_its_cut_off_original_has_stopped`, `copy_that_the_network_needs_for_finality_signs_from_the_next_epoch`, `isolated_sides_resume_signing_on_presence_after_a_heal`, `restarts_do_not_prolong_the_signing_of_an_isolated_node`, `copy_that_replaces_a_waiting_copy_waits_too`, `one_node_that_is_connected_again_shows_a_duplicate_…`, `a_copied_record_waits_for_its_original_while_the_network_finalizes_without_it`.

**What stays.**

| Case | Why |
| --- | --- |
| The original's side has a majority | A limit. It must go on, or absent stake would never leak. The copy must sign, or a moved majority would never finalize: `copy_beside_a_cut_off_majority_equals_a_move` |
| That side has a quarter to a half, or the rest has under two thirds | Open. Stopping every minority, and fencing the copy until a chain justifies without it, would close it. Every move of a third of the stake would then halt finality until `keys accept-copy` |
| A snapshot, none of whose keys has voted since | A limit. It equals a reboot, after which keys sign within the next epoch |
| Two copies start together | Open. Both wait equally long, and then only the delayed votes below reveal them |

## Until release 0.5.3

A recorded run on processes showed one block and one vote of the second node before its stop.

A foreign signature counted only from the fourth slot after the start, since earlier ones can be a lost process's, but signing began in the third. A node now signs nothing for two slots after any signature
of its keys that it did not make. A running original keeps extending that until it is detected. A lost process on a right clock signed nothing after the start slot, so a restore waits no longer.

Test: `copy_signs_nothing_beside_its_running_original`.

### What stays open

If both start together, are cut off from each other, or the original rarely signs, the copy sees nothing of it. Its inputs are those of a node whose keys were moved, which must sign by the next epoch. Waiting for two epochs after
every copy would break that promise, and two copies that start together would still end the wait together. `two_copies_that_start_together_do_not_both_sign` is expected to fail.

An attempt let a copy sign only sync votes for 16 slots, whose random delays reveal another copy. Two connected copies that started 1 s apart then no longer both signed. It was not kept, because no restored node proposed in that time,
and four tests of restores missed their deadlines. It cannot help copies that are cut off from each other, or have no sync committee seat.

## Two connected nodes

Two connected nodes that observed one key together saw nothing. Without a sync committee seat they then signed identical votes, and nothing stopped either before their blocks differed.

For 8 epochs after an observation ends, or after a start on a copied record, a process now delays its committee votes to the vote deadline in a random half of the slots. Each vote of a key then shows the other process with a probability of a half, and a batch stops as a whole. Unlike the attempt above, that costs no duty, since a vote at the deadline is timely.

It shortens the exposure from unbounded to two epochs on average for one key, and to a few slots for a batch. A block in that time can still be slashable, and cut-off copies see nothing.

Test: `keys_that_two_nodes_observe_together_stop_on_one_of_them`.
