# F115: damaged history outside `--history-slots` was never fetched again

Found by an independent test of the fix for K17; 0.4.0 has it too. A node with `--history-slots 1024` lost 257 older verified slots to
one flipped bit, and reported its history as complete.

A withdrawal removed the item from the manifest, after which it looked like one that the node had never fetched. The store now lists
withdrawn chunks, period records and payloads in the file `lost-items`, and they are missing at any age until they are stored again.

Cost: one more file is written by each commit that changes the list. If a crash tears that write, the list is empty.

Test: `damaged_items_outside_history_slots_are_fetched_again` in `cassowary-storage`.

On the rerun of the first case, all 2,912 slots were verified again.
