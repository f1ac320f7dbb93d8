# K3: a quick restart on a slow clock reverts finality

A test on processes restored a backup of four slots' age with a clock two slots slow. The cut-off node reported lower finality than before.

The limits of a quick restart cover four slots from the record, and the slow clock made an older record pass. The [boot clock](K2-restore-with-clock-set-back.md) now measures the age, and a copied record allows
no quick restart. Widening the limits to six slots would only have moved the gap.

Test: `snapshot_with_a_clock_that_is_set_back_allows_no_quick_restart`, with an age of five slots and a lag of two. In the rerun the node stayed silent. The cost and the remaining case are those of K2.
