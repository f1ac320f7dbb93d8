# F1: a fork's history stayed verified under a new checkpoint

Found by an independent test of history. A node followed a forged chain to slot 800 and was restarted with a real
`--checkpoint` over 8,192 slots later. It served all 767 forged slots as verified, and forged payloads passed `history verify`.

## Cause

A chunk counted as linked if its period's tree had any branch for it, or if an earlier anchor had proven it. Neither
involved the current anchor, which cannot be compared with one beyond its `block_roots`. Period records were matched by
their signature slot alone, payloads by their slot, and the chunk index cache by the request.

## Fix

No link is stored or inherited. `store/linking.rs` computes each from the item's bytes and the current anchor, at each start
and move, which also repairs directories that 0.4.0 has mixed. An unlinked chunk stays on disk, is not served, and is missing
at any `--history-slots`; one real branch links the real chunks before it. A payload is compared with its block's root at each
read and when its chunk is replaced. While a distant `--checkpoint` is being downloaded, nothing is served. An older anchor is
compared with the stored chunk of its slot, and without that chunk nothing is served.

A commit now writes the manifests before the anchor. In the other order, a crash during a long move left the new anchor
without the branches that link the old chunks.

| Rejected | Why |
| --- | --- |
| Delete the unlinked chunks and payloads | The node may hold the only copy. |
| Trust the tree's leaves | In a mixed directory a real sibling's branch has overwritten the leaf of a forged chunk. |
| Check once and record it in a new format | A run of 0.4.0 after a downgrade could mix the directory again. |

## Cost

Up to 8,192 real slots leave the verified ranges after a distant checkpoint, until a peer delivers one chunk. A start reads the
first 8 KiB of each chunk and each period record.

## Tests

`history::tests::linking` in `cassowary-storage`, above all `fork_is_not_served_under_a_distant_anchor_of_another_chain` and
`directory_that_mixes_two_chains_serves_only_that_of_its_anchor`.

On the rerun of the first case, 0 of 767 slots were answered from the forged chain.
