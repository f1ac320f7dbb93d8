# F202: a return to a renamed original directory is not detected

An independent test of the operator's tools set both directories aside with `mv`, ran the node on an accepted copy, and then moved the originals back. Cut off with a stale node, it went from finalized epoch 5 to 0.

The files are those that the node wrote, so their stamps match, as after [a snapshot](K1-restored-majority.md). It stays open. A rename changes the directory's change time, but so does every harmless rename, and the rename of a parent changes nothing.
The same holds for a plain `cp` of an earlier release's files over existing ones, without `node_key`: the files then have the times that this release's own writes give them.

The steps of a restore now mark the record in both cases. `return_to_the_original_directory_after_the_use_of_a_copy_is_detected` is expected to fail.
