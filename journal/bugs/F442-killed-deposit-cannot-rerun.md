# F442: A deposit that was killed while it wrote its keys could not be rerun

`wallet deposit` wrote the signing records and then the key file. After a kill between them, each rerun failed with "is not an empty directory". Nothing had been signed.

**Fix.** The files are created in `.staging` inside the keys directory, and moved out with the key file last. That subdirectory marks the records as those of unused keys, so a rerun replaces them. Records without it are still refused, since they can belong to keys that have signed.
Renaming a complete sibling directory is simpler, but fails if the keys directory is a mount point.

**Limit.** `register-builder` writes its key file in place. A kill within that one write leaves a file that the rerun refuses, again before anything is signed; remove it.

**Test.** `deposit_replaces_only_the_files_of_a_run_that_was_killed_before_its_key_file`.
