# F442: A killed `register-builder` left a partial or unsynced key file

**Found by** the project's own review, and an independent model-run test, `registered_builder_key_is_not_synced` (F717). The rerun refused an empty file, or registered a key that a power loss then destroyed.

**Cause.** The key was written in place, and a rerun did not sync the file that it found.

**Fix.** The key is written under a temporary name and renamed. Every run syncs a key file and its directory before it signs, for validators too.

**Cost.** A kill can leave a temporary file with an unused key.

**Test.** `registration_continues_after_a_kill_during_the_write_of_its_key` covers the partial file. The sync needs a power loss, which only the check above causes.
