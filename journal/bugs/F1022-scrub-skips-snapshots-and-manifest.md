# F1022: The scrub never read the snapshots or the manifest's copies (fixed)

An independent model-run test found it (`scrub_skips_snapshots_and_manifest`). A damaged copy stayed damaged for as long as the process ran. No answer was wrong.

**Cause.** The scrub read only the manifest's items and the payloads.

**Fix.** Each epoch also reads one snapshot or both copies of the manifest, in turn. A damaged snapshot is removed, and a damaged copy is rewritten from memory.

**Cost.** One such read an epoch. That of the manifest holds the store's lock.

**Test.** `scrub_finds_damage_in_a_snapshot_and_in_a_copy_of_the_manifest`. The script passes on processes for both files.
