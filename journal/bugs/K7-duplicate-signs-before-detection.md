# K7: a second node with a copied record signs before it detects the first

A limit, which `docs/promises.md` states. `copy_beside_a_cut_off_original_equals_a_move` gives the node identical inputs in two runs.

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

## Release 0.7.0

Two connected nodes that observed one key together saw nothing. Without a sync committee seat they then signed identical votes, and nothing stopped either before their blocks differed.

For 8 epochs after an observation ends, or after a start on a copied record, a process now delays its committee votes to the vote deadline in a random half of the slots. Each vote of a key then shows the other process with a probability of a half, and a batch stops as a whole. Unlike the attempt above, that costs no duty, since a vote at the deadline is timely.

It shortens the exposure from unbounded to two epochs on average for one key, and to a few slots for a batch. A block in that time can still be slashable, and cut-off copies see nothing. Making every copy wait for two epochs, and stopping a cut-off minority, were not tried.

Test: `keys_that_two_nodes_observe_together_stop_on_one_of_them`.
