# F95: An export changed the owner and mode of its output

An independent test of the fix of F57 found it, before any release had it. After an export as root, the service could no
longer read the file.

**Cause.** The new file got its mode through the umask and had the writer's owner. A link to an absent file was
replaced.

**Fix.** `write_file_atomically` copies the owner, the group and the mode, and follows any link.

**Test.** `link_owner_and_permissions_outlive_the_replacement` in `crates/node/src/atomic_file.rs`.

**Cost.** A file that is itself a mount point cannot be replaced by a rename, and the export fails.
