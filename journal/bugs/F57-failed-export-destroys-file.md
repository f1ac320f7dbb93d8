# F57: A failed export destroyed the previous one

An independent test of the operator's tools found it. `checkpoint export` on a full disk left a truncated file in place
of a good one.

**Cause.** It wrote the output in place.

**Fix.** `write_file_atomically` writes and syncs a temporary file, renames it, and syncs the directory. A symbolic link
and the file's permissions stay, and a device is written in place. The clients' state files use it too.

**Test.** `failed_export_keeps_the_previous_file` in `crates/cassowary/tests/operator`. On processes, a node joins from
the file after the failed export.

**Cost.** The output's directory must be writable, with room for both files.
