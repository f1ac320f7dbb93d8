# F27: a node that syncs an unfinalized chain keeps the votes of every block

An independent test of the core found it. A joiner peaked at 378 MiB, and its vote groups grew with the chain.

## Cause

A joiner imports all blocks before their payloads, so its view slot stays at the anchor. The pools prune by the view slot, and take the votes of
every imported block. The pool of aggregates had a limit of slots, but fork choice kept what that pool evicted, and the PTC pool had no limit.

## Fix

Both pools evict their oldest slot outside the vote window, and fork choice drops the waiting votes of an evicted slot. The limit is in the pools and
not in the block import, because any peer can also send those old votes as gossip.

The pool used to evict the slot farthest from the view slot, which was the newest. The oldest is the one that no longer matters: a block passes its
included votes to fork choice when it connects, and all others expire once the newest count. If the newest never count, the status exchange fetches the evicted ones again.

Test: `votes_of_a_long_chain_without_its_payloads_stay_bounded`, which also compares the digests with a follower's.
In the rerun, 1,800 blocks left at most 704 vote groups and 160 PTC groups, and the joiner peaked at 74 MiB.
