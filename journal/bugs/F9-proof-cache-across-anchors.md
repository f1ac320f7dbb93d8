# F9: a cached checkpoint gave branches that did not verify

Found by an independent test of history: under concurrent requests, a node that had jumped twice answered 200 with an invalid branch.

A failed request was retried under each retained anchor. Such a view built the checkpoint's tree of summaries from an anchor that
had too few, and the cache, keyed by the checkpoint alone, gave it to every other request.

Retained anchors no longer prove anything (F1), so there are no such views. The cache key includes the anchor's root, and a tree of
`block_roots` is compared with the checkpoint's state before it is used.

Cost: a cached checkpoint is loaded again after each finalized epoch.

Test: `cached_checkpoint_is_not_reused_under_another_anchor` in `cassowary-storage`.

On the rerun of the first case, all 2,287 answers with status 200 had a valid branch.
