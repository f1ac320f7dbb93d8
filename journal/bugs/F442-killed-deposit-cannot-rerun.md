# F442: A deposit that was killed while it wrote its keys could not be rerun

`wallet deposit` wrote the signing records and then the key file. After a kill between them, each rerun failed with "is not an empty directory". Nothing had been signed.

**Fix.** The files are created in `.staging` inside the keys directory, and moved out with the key file last. That subdirectory marks the records as those of unused keys, so a rerun replaces them. Records without it are still refused, since they can belong to keys that have signed.
Renaming a complete sibling directory is simpler, but fails if the keys directory is a mount point.

**Test.** `deposit_replaces_only_the_files_of_a_run_that_was_killed_before_its_key_file`.

## A killed `register-builder` left a partial or unsynced key file

**Found by** the project's own review, and an independent model-run test, `registered_builder_key_is_not_synced` (F717). The rerun refused an empty file, or registered a key that a power loss then destroyed.

**Cause.** The key was written in place, and a rerun did not sync the file that it found.

**Fix.** The key is written under a temporary name and renamed. Every run syncs a key file and its directory before it signs, for validators too.

**Cost.** A kill can leave a temporary file with an unused key.

**Test.** `registration_continues_after_a_kill_during_the_write_of_its_key` covers the partial file. The sync needs a power loss, which only the check above causes.
