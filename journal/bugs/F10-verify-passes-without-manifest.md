# F10: `history verify` passed without a manifest

Found by an independent test of the operator's tools: with a missing, empty or damaged manifest, or a damaged anchor, the command
exited with 0 although verified slots were gone.

Recovery took an absent record for one that had never been written. A commit now writes a manifest for every period through the
anchor's before it writes the anchor, so an absent one is damage. The audit also counts each damaged copy. A node only warns of
a damaged copy: counting it as a damaged item was tried first, and reported a write that a crash had torn.

The first form of the fix failed intact directories of 0.4.0, which has no manifest for a period that a joiner never fetched.
Such a directory is recognised by its two different anchors, and only needs the manifest of its newest whole chunk.

The directory of a joiner that has no anchor yet was called damaged. The command now says that it holds no history.

Cost: the first audit after a power loss can fail on a torn copy. It repairs the copy.

Tests: `audit_fails_without_a_manifest`, `audit_accepts_the_manifests_that_earlier_releases_never_wrote` and
 `damage_to_one_metadata_copy_loses_nothing_and_fails_one_audit` in `cassowary-storage`.

On the rerun of the first case, the command exited with 0 only if no slot was lost.
